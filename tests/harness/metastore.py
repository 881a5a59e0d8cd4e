"""A stand-in for a Hive 3 metastore, with the faults that the real one of the tests cannot show."""

from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial
from socketserver import StreamRequestHandler, ThreadingTCPServer

from hive_metastore import ThriftHiveMetastore, ttypes
from thrift.protocol.TBinaryProtocol import TBinaryProtocol
from thrift.transport.TTransport import TFileObjectTransport, TTransportException

from .processes import in_background


class Metastore:
    """The database `robots` holds the added tables, an insert-only one and a broken one.

    The database `broken` cannot be listed. Unless `checks_swaps` is off, it has HIVE-26882.
    """

    def __init__(self):
        self.tables, self.locks, self.locks_asked_for = {}, {}, 0
        self.heartbeats = Counter()
        self.loses_next_lock_reply, self.checks_swaps = False, True
        self.after_swap = self.before_lock = lambda: None

    def pointer(self, name):
        return self.tables[name].parameters["metadata_location"]

    def add(self, table):
        parameters = {"table_type": "ICEBERG", "metadata_location": table.metadata_location}
        name = table.name()[-1]
        self.tables[name] = ttypes.Table(tableName=name, dbName="robots", parameters=parameters)

    @contextmanager
    def serving(self):
        """Its URI."""
        processor = ThriftHiveMetastore.Processor(self)

        class Handler(StreamRequestHandler):
            wbufsize = -1

            def handle(self):
                ends = [
                    TBinaryProtocol(TFileObjectTransport(it)) for it in (self.rfile, self.wfile)
                ]
                with suppress(TTransportException, EOFError, OSError):
                    while True:
                        processor.process(*ends)

        server = ThreadingTCPServer(("127.0.0.1", 0), Handler)
        server.daemon_threads = True
        with in_background(server) as port:
            yield f"thrift://127.0.0.1:{port}"

    def get_all_databases(self):
        return ["broken", "robots"]

    def get_all_tables(self, database):
        if database == "broken":
            raise ttypes.MetaException("the database is corrupt")
        return ["acid", *self.tables, "broken"]

    def get_table_objects_by_name_req(self, request):
        known = request.capabilities.values if request.capabilities else []
        if "acid" in request.tblNames and ttypes.ClientCapability.INSERT_ONLY_TABLES not in known:
            raise ttypes.MetaException("the client does not support insert-only tables")
        if "broken" in request.tblNames:
            raise ttypes.MetaException("the table is corrupt")
        return ttypes.GetTablesResult([self.tables[it] for it in request.tblNames if it != "acid"])

    def get_table_req(self, request):
        if request.tblName not in self.tables:
            raise ttypes.NoSuchObjectException(request.tblName)
        return ttypes.GetTableResult(self.tables[request.tblName])

    def alter_table_with_environment_context(self, _database, name, table, context):
        expected = context.properties["expected_parameter_value"]
        if self.checks_swaps and expected != self.pointer(name):
            raise ttypes.MetaException("The table has been modified")
        if table.partitionKeys:
            raise ttypes.InvalidOperationException("partition keys can not be changed.")
        self.tables[name] = table
        self.after_swap()

    def lock(self, request):
        self.before_lock()
        self.locks_asked_for += 1
        self.locks[self.locks_asked_for] = request.agentInfo
        if self.loses_next_lock_reply:
            self.loses_next_lock_reply = False
            raise TTransportException()
        return self.check_lock(ttypes.CheckLockRequest(self.locks_asked_for))

    def check_lock(self, request):
        if request.lockid not in self.locks:
            raise ttypes.NoSuchLockException(str(request.lockid))
        self.heartbeats[request.lockid] += 1
        is_first = request.lockid == min(self.locks)
        state = ttypes.LockState.ACQUIRED if is_first else ttypes.LockState.WAITING
        return ttypes.LockResponse(request.lockid, state)

    def show_locks(self, _request):
        facts = {"dbname": "robots", "state": 1, "type": 3, "user": "", "hostname": ""}
        shown = partial(ttypes.ShowLocksResponseElement, **facts)
        locks = list(self.locks.items())
        return ttypes.ShowLocksResponse(
            [shown(it, agentInfo=agent, lastheartbeat=self.heartbeats[it]) for it, agent in locks]
        )

    def unlock(self, request):
        if self.locks.pop(request.lockid, None) is None:
            raise ttypes.NoSuchLockException(str(request.lockid))
