"""The relays between nodes."""

import asyncio
import os
import socket
import struct
from contextlib import suppress

import uvloop
from history import network

# See sock_diag(7).
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, INODE_OFFSET = 4, 20, 1, 84


class Peers(network.Network):
    def caller(self, port, relay_port):
        """Reading all of /proc/net/tcp for each connection stalls the relays on a busy machine."""
        wanted = f"socket:[{inode_of(port, relay_port)}]"
        for node, pid in enumerate(self.pids):
            with suppress(OSError):
                for descriptor in os.listdir(f"/proc/{pid}/fd"):
                    with suppress(OSError):
                        if os.readlink(f"/proc/{pid}/fd/{descriptor}") == wanted:
                            return node
        return None

    def relay_all(self):
        async def serve():
            await asyncio.gather(*(network.relay(self, node) for node in range(len(self.pids))))

        uvloop.run(serve())


def inode_of(port, far_port):
    """Of the socket at `port` that is connected to `far_port`, if it is still there."""
    host = socket.inet_aton(network.HOST)
    request = struct.pack("=BB2xi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16s4xq", port, far_port, host, host, -1)
    header = struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        reply = kernel.recv(4096)
    _, kind = struct.unpack_from("=IH", reply)
    return struct.unpack_from("=I", reply, INODE_OFFSET)[0] if kind == SOCK_DIAG_BY_FAMILY else None
