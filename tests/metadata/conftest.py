"""Storage nodes reduced to their admission and metadata store, with real etcd processes."""

import asyncio
import contextlib
import shutil
import signal
from unittest import mock
from urllib.parse import urlsplit

import msgspec
import psutil
import pytest
from aiohttp import web

from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.ports import PortReservations
from refbank.deployment.topology import NodeSpec, create_member, create_members
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import ErrorResponse, Member
from refbank.protocol.transport import Transport
from refbank.server.cluster import keys
from refbank.server.config import read_node_config
from refbank.server.membership.rejoin import Rejoin
from refbank.server.rejoin.stores import open_metadata_store
from refbank.system.files import create_directory

TIMEOUT_SECONDS = 180


@web.middleware
async def convert_errors(request, handler):
    try:
        return await handler(request)
    except RefbankError as error:
        body = msgspec.json.encode(ErrorResponse(code=error.code, message=str(error)))
        return web.Response(body=body, status=error.http_status)


class StorageNode:
    def __init__(self, cluster, config):
        self.cluster, self.config = cluster, config
        self.directory = config.data_directory
        self.rejoin = self.store = self._stack = None
        self.repair_count, self.can_repair = 0, True
        self._is_paused = False

    @property
    def state(self):
        return self.rejoin._state_file.state

    @property
    def is_stale(self):
        return self.rejoin._exchange.staleness is not None

    async def repair_blobs(self):
        await self.store.transact()
        if not self.can_repair:
            raise UnavailableError("a blob is missing")
        self.repair_count += 1

    async def start(self):
        create_directory(self.directory)
        self._stack, transport = contextlib.AsyncExitStack(), Transport("token")
        self._stack.push_async_callback(transport.close)
        self.store = open_metadata_store(self.config, self.cluster.list_members)
        self._stack.push_async_callback(self.store.close)
        self.rejoin = Rejoin(
            self.config, transport, self.store, self.cluster.list_members, self.repair_blobs
        )
        application = web.Application(middlewares=[convert_errors, self._refuse_while_paused])
        application.add_routes(self.rejoin.routes)
        runner = web.AppRunner(
            application, access_log=None, shutdown_timeout=0.01, handler_cancellation=True
        )
        await runner.setup()
        self._stack.push_async_callback(runner.cleanup)
        await web.TCPSite(
            runner, self.config.listen_host, urlsplit(self.config.member.url).port
        ).start()
        self.task = asyncio.create_task(self.rejoin.run())

    @web.middleware
    async def _refuse_while_paused(self, request, handler):
        if self._is_paused:
            raise UnavailableError("the node is paused")
        return await handler(request)

    async def wait_for_peer_port(self):
        """A sole voter is admitted without that port, which a child process opens."""
        address = urlsplit(self.config.member.etcd_peer_url)
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(ConnectionRefusedError):
                    _, writer = await asyncio.open_connection(address.hostname, address.port)
                    writer.close()
                    return
                await asyncio.sleep(0.05)

    def pause(self):
        """Stop its etcd and its exchanges of progress. It stays admitted."""
        self._is_paused = True
        self.rejoin._exchange.exchange_with_peer = mock.AsyncMock(return_value=None)
        self.rejoin._etcd_member._is_failing_alone = mock.AsyncMock(return_value=False)
        self.find_etcd().suspend()

    def resume(self):
        self._is_paused = False
        del self.rejoin._exchange.exchange_with_peer, self.rejoin._etcd_member._is_failing_alone
        self.find_etcd().resume()

    def find_etcd(self):
        for child in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if f"--data-dir={self.directory / 'etcd'}" in child.cmdline():
                    return child
        return None

    async def kill(self):
        if self._stack is None:
            return
        if etcd := self.find_etcd():
            etcd.send_signal(signal.SIGKILL)
        self.task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.task
        await self._stack.aclose()
        self._stack = None
        # Wait for a progress write that outlives the cancelled task.
        async with self.rejoin._state_file._lock:
            pass

    def wipe_disk(self):
        shutil.rmtree(self.directory)
        self.directory.mkdir()

    def copy_disk(self):
        shutil.copytree(self.directory, self.directory.with_name("copy"))

    def restore_disk(self):
        shutil.rmtree(self.directory)
        self.directory.with_name("copy").rename(self.directory)


class StorageCluster:
    def __init__(self, path, nodes, metadata="etcd"):
        specs = [NodeSpec()] * nodes if isinstance(nodes, int) else nodes
        self._ports, self._metadata = PortReservations(), metadata
        self.members = create_members(specs, metadata=metadata, choose_port=self._ports.choose_port)
        self.directory = ClusterDirectory(path)
        self.directory.create_cluster(self.members, metadata)
        self.nodes = list(map(self._create_node, self.members))

    def _create_node(self, member):
        return StorageNode(self, read_node_config(self.directory.get_config_path(member.node_id)))

    def list_members(self):
        return self.members

    def create_node(self, **fields):
        """Return a node with an empty disk that is not yet a member."""
        member = create_member(
            NodeSpec(**fields),
            f"node-{len(self.nodes)}",
            self._ports.choose_port(),
            metadata=self._metadata,
            tls=False,
            voting=True,
        )
        self.directory.add_node_bundle(member)
        self.nodes.append(self._create_node(member))
        return self.nodes[-1]

    async def refresh_members(self, node):
        result = await self.transact(node, reads=[keys.MEMBERS])
        self.members = msgspec.json.decode(result.records[keys.MEMBERS].value, type=list[Member])

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        try:
            await self.kill(*self.nodes)
        finally:
            self._ports.close()
        shutil.rmtree(self.directory.path)  # etcd preallocates 128 MB for each member

    async def start(self, *nodes):
        """Start `nodes`, and wait until they are admitted."""
        for node in nodes:
            await node.start()
        await self.wait_until_admitted(*nodes)

    async def kill(self, *nodes):
        await asyncio.gather(*(node.kill() for node in nodes))

    async def wait_until(self, condition):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not condition():
                for node in self.nodes:
                    if node._stack is not None and node.task.done():
                        node.task.result()
                await asyncio.sleep(0.05)

    async def wait_for_calls(self, owner, name, call_count):
        """Return once the coroutine function `owner.name` has ended `call_count` more times."""
        function, ended_count = getattr(owner, name), 0

        async def count_call(*arguments):
            nonlocal ended_count
            try:
                return await function(*arguments)
            finally:
                ended_count += 1

        with mock.patch.object(owner, name, count_call):
            await self.wait_until(lambda: ended_count >= call_count)

    async def wait_until_admitted(self, *nodes):
        await self.wait_until(lambda: all(node.rejoin.is_admitted for node in nodes))

    async def wait_for_progress(self, *nodes):
        """Return once each of `nodes` has fsynced a new record of each other one."""
        counters = {node.config.node_id: node.state.progress.counter for node in nodes}

        def has_new_records(node):
            records = {**node.state.peer_records, node.config.node_id: node.state.progress}
            return all(
                node_id in records and records[node_id].counter > counter + 1
                for node_id, counter in counters.items()
            )

        await self.wait_until(lambda: all(map(has_new_records, nodes)))

    async def retry(self, call):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(UnavailableError):
                    return await call()
                await asyncio.sleep(0.1)

    async def transact(self, node, **arguments):
        return await self.retry(lambda: node.store.transact(**arguments))

    async def write_values(self, node, prefix, count=20):
        values = {f"{prefix}/{i}": f"value of {prefix} number {i}".encode() for i in range(count)}
        for key, value in values.items():
            await self.transact(node, puts={key: value})
        return values

    async def check_values(self, expected, *nodes):
        """Assert that each of `nodes` returns `expected`."""
        prefixes = sorted({key.split("/")[0] + "/" for key in expected})
        for node in nodes:
            records = (await self.transact(node, reads=prefixes)).records
            assert {key: record.value for key, record in records.items()} == expected

    async def list_etcd_members(self, node):
        return await self.retry(node.rejoin._etcd_cluster.list_members)

    async def check_all_vote(self, node):
        members = await self.list_etcd_members(node)
        assert sorted((member.peer_url, member.is_learner) for member in members) == sorted(
            (member.etcd_peer_url, False) for member in self.members if member.voting
        )


@pytest.fixture
def create_cluster(tmp_path):
    return lambda *arguments: StorageCluster(tmp_path / "cluster", *arguments)
