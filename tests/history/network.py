"""Peers reach a query node only through a relay, which can cut them off.

A cut drops datagrams. It holds back a connection's bytes until it heals, as TCP would.
"""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

import uvloop

HOST = "127.0.0.1"


class Network:
    """What the relays share with the process that made them."""

    def __init__(self, context, node_ports, relay_ports):
        self.node_ports, self.relay_ports = node_ports, relay_ports
        self.pids = context.RawArray("i", len(node_ports))
        # From each node to each, the number of faults that cut the way.
        self.cuts = [context.RawArray("i", len(node_ports)) for _ in node_ports]

    def caller(self, port, relay_port):
        """The node that holds this end of a connection. All nodes have the same IP address."""
        ends = f":{port:04X} 0100007F:{relay_port:04X} "
        lines = Path("/proc/net/tcp").read_text().splitlines()
        sockets = {f"socket:[{line.split()[9]}]" for line in lines if ends in line}
        for node, pid in enumerate(self.pids):
            for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
                with suppress(OSError):
                    if os.readlink(descriptor) in sockets:
                        return node
        return None


class Datagrams(asyncio.DatagramProtocol):
    def __init__(self, network, node):
        self.network, self.node = network, node

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, address):
        ports = self.network.node_ports
        if address[1] in ports and not self.network.cuts[ports.index(address[1])][self.node]:
            self.transport.sendto(data, (HOST, ports[self.node]))


class End(asyncio.Protocol):
    """One of a relayed connection's two sockets. What it receives goes to the other."""

    def __init__(self, connected=None):
        self.connected, self.other, self.held, self.lost = connected, None, [], False

    def connection_made(self, transport):
        self.transport = transport
        if self.connected:
            self.task = asyncio.create_task(self.connected(self))

    def join(self, other, cuts, to):
        self.other, self.cuts, self.to = other, cuts, to
        self.forward()

    def data_received(self, data):
        self.held.append(data)
        if len(self.held) == 1:
            self.forward()

    def connection_lost(self, _):
        self.lost = True
        self.forward()

    def forward(self):
        if not self.other or self.other.transport.is_closing():
            return
        if self.cuts[self.to]:
            asyncio.get_running_loop().call_later(0.05, self.forward)
            return
        self.other.transport.writelines(self.held)
        self.held = []
        if self.lost:
            self.other.transport.close()


async def relay(network, node):
    loop, port = asyncio.get_running_loop(), network.relay_ports[node]

    async def connected(near):
        try:
            _, caller_port = near.transport.get_extra_info("peername")
            _, far = await loop.create_connection(End, HOST, network.node_ports[node])
            caller = await asyncio.to_thread(network.caller, caller_port, port)
        except (OSError, TypeError):
            return near.transport.abort()
        if caller is None:
            far.transport.abort()
            return near.transport.abort()
        near.join(far, network.cuts[caller], node)
        far.join(near, network.cuts[node], caller)

    await loop.create_datagram_endpoint(lambda: Datagrams(network, node), (HOST, port))
    server = await loop.create_server(lambda: End(connected), HOST, port)
    await server.serve_forever()


def serve(network, node):
    uvloop.run(relay(network, node))
