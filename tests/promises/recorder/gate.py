"""The catalog's one address, at which any of lakepin's processes can be cut off.

A process gives its name as its REST token or its PostgreSQL application name.
"""

import asyncio
import re
import threading
from contextlib import contextmanager, suppress

CALLER = re.compile(rb"(?:Bearer |application_name\0)([a-z]+(?:-\d+)?)")


class Gate:
    def __init__(self, port, catalog_port):
        self.port, self.catalog_port, self.cuts = port, catalog_port, []
        threading.Thread(target=asyncio.run, args=[self._serve()], daemon=True).start()

    @contextmanager
    def cut(self, callers, how):
        """Holds back their `requests` or `replies` until the end, or `resets` their connections."""
        self.cuts.append(cut := (callers, how))
        yield
        self.cuts.remove(cut)

    def _is_cut(self, caller, how):
        return any(caller in callers and how == kind for callers, kind in list(self.cuts))

    async def _serve(self):
        server = await asyncio.start_server(self._relay, "127.0.0.1", self.port)
        await server.serve_forever()

    async def _relay(self, from_caller, to_caller):
        caller = None

        async def pump(source, sink, what):
            nonlocal caller
            with suppress(OSError):
                while piece := await source.read(1 << 20):
                    if not caller and (named := CALLER.search(piece)):
                        caller = named[1].decode()
                    while self._is_cut(caller, what):
                        await asyncio.sleep(0.05)
                    if self._is_cut(caller, "resets"):
                        break
                    sink.write(piece)
                    await sink.drain()
            sink.close()

        with suppress(OSError):
            from_catalog, to_catalog = await asyncio.open_connection("127.0.0.1", self.catalog_port)
            await asyncio.gather(
                pump(from_caller, to_catalog, "requests"), pump(from_catalog, to_caller, "replies")
            )
        to_caller.close()
