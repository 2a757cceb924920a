"""Python calls and streams that fail, are cancelled, or are interrupted by a signal."""

import asyncio
import gc
import itertools
import signal
import sys
import threading
from contextlib import closing, contextmanager, suppress

import pytest

from record_files import import_records, make_records
from test_packages import run_python

RECORD_COUNT = 100_000  # Two pages of a stream.


@pytest.fixture(scope="module")
def records(shared_cluster):
    import_records(shared_cluster, make_records("R1/", RECORD_COUNT, value_bytes=20))
    return shared_cluster


@contextmanager
def pause_nodes(cluster):
    for node in cluster.nodes:
        node.pause()
    try:
        yield
    finally:
        for node in cluster.nodes:
            node.resume()


class AlarmError(Exception):
    pass


def raise_alarm(*_):
    raise AlarmError


@contextmanager
def expect_alarm(handler=raise_alarm):
    previous_handler = signal.signal(signal.SIGVTALRM, handler)
    timer = threading.Timer(0.2, signal.pthread_kill, (threading.get_ident(), signal.SIGVTALRM))
    try:
        with pytest.raises(AlarmError):
            timer.start()
            yield
    finally:
        timer.join()
        signal.signal(signal.SIGVTALRM, previous_handler)


def test_failed_stream_raises_again(rpstore):
    async def check_async_stream():
        async with rpstore.AsyncClient("127.0.0.1:1") as client:
            stream = client.scan_routes_stream(["R/1"])
            for _ in range(2):
                with pytest.raises(rpstore.InvalidArgumentError):
                    await anext(stream)

    asyncio.run(check_async_stream())
    with rpstore.Client("127.0.0.1:1") as client:
        for stream in 2 * [client.scan_routes_stream(["R/1"]), client.scan_stream(where="a")]:
            with pytest.raises(rpstore.InvalidArgumentError):
                next(stream)


def test_interrupted_stream_continues(rpstore, records):
    with rpstore.Client(records.seeds, timeout=600) as client:
        stream = client.scan_stream(prefix="R1/")
        with pause_nodes(records), expect_alarm():
            next(stream)
        assert len(dict(stream)) == RECORD_COUNT


def test_stream_loses_no_record_wherever_a_signal_handler_raises(rpstore, records):
    """A handler runs after a call of a built-in function, which is when the profiler does."""
    def interrupt_call(frame, event, _):
        if event == "c_return" and frame.f_code.co_filename.endswith("_streams.py"):
            if next(call_numbers) == interrupted_number:
                raise AlarmError

    with rpstore.Client(records.seeds, timeout=600) as client:
        expected = client.scan(prefix="R1/", limit=2)
        for interrupted_number in range(10):
            call_numbers = itertools.count()
            stream, actual = client.scan_stream(prefix="R1/", limit=2), []
            sys.setprofile(interrupt_call)
            try:
                with suppress(AlarmError):
                    actual.extend(stream)
            finally:
                sys.setprofile(None)
            assert actual + list(stream) == expected


def test_asyncio_stream_continues_after_cancelled_waits(rpstore, records):
    async def read_keys():
        keys = []
        async with rpstore.AsyncClient(records.seeds, timeout=600) as client:
            stream = client.scan_stream(prefix="R1/")
            while True:
                try:
                    async with asyncio.timeout(0):
                        async for key, _ in stream:
                            keys.append(key)
                    return keys
                except TimeoutError:
                    await asyncio.sleep(0.001)

    keys = asyncio.run(read_keys())
    assert len(keys) == RECORD_COUNT and keys == sorted(set(keys))


def test_asyncio_stream_whose_loop_has_ended_raises(rpstore, records):
    async def wait_for_record(stream):
        await asyncio.wait_for(anext(stream), 0.1)

    stream = rpstore.AsyncClient(records.seeds, timeout=600).scan_stream()
    with pause_nodes(records):
        for expected_error in TimeoutError, rpstore.UnavailableError, rpstore.UnavailableError:
            with pytest.raises(expected_error):
                asyncio.run(wait_for_record(stream))


def test_interrupted_write_precedes_the_next_one(rpstore, records):
    with rpstore.Client(records.seeds, timeout=600) as client:
        with pause_nodes(records):
            for value in "first", "never sent":
                with expect_alarm():
                    client.put("ordered", value)
        with pytest.raises(rpstore.AlreadyExistsError):
            client.insert("ordered", "second")
        assert client.get("ordered") == b"first"


def test_write_of_a_signal_handler_waits_for_the_interrupted_one(rpstore, records):
    def write_in_handler(*_):
        with expect_alarm():
            client.put("handler", "never sent")
        operation_counts.append(client.get_stats()["operations"])
        raise AlarmError

    operation_counts = []
    with rpstore.Client(records.seeds, timeout=600) as client:
        with pause_nodes(records), expect_alarm(write_in_handler):
            client.put("handler", "first")
    assert operation_counts == [1]


def test_signal_handler_may_close_a_stream(rpstore, records):
    def close_stream(*_):
        stream.close()
        raise AlarmError

    with rpstore.Client(records.seeds, timeout=600) as client:
        stream = client.scan_stream()
        with pause_nodes(records), expect_alarm(close_stream):
            next(stream)
        assert list(stream) == []


def test_exit_from_an_asyncio_client_waits_for_its_writes(install_root, records):
    result = run_python(install_root, """
        import asyncio, sys, rpstore
        async def start_batch():
            async with rpstore.AsyncClient(sys.argv[1], timeout=600) as client:
                batch = [rpstore.Mutation.put(f"exit/{index}", "") for index in range(5000)]
                task = asyncio.create_task(client.write(batch))
                await asyncio.sleep(0)
                sys.exit(0)
        asyncio.run(start_batch())""", records.seeds)
    assert result.returncode == 0, result.stderr
    assert records.run_command("scan", "--prefix", "exit/", "--count").stdout == "5000\n"


def test_cancelled_asyncio_reads_do_not_delay_close(rpstore, records):
    async def cancel_reads():
        client = rpstore.AsyncClient(records.seeds, timeout=600)
        calls = asyncio.gather(client.query("R1"), client.scan(), client.get("key"),
                               client.read_changes("R1"), anext(client.scan_stream()))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(calls, 0.2)
        del calls
        gc.collect()
        await asyncio.wait_for(client.close(), 60)

    with pause_nodes(records):
        asyncio.run(cancel_reads())


@pytest.mark.parametrize("call", ["get('key')", "query('R1')", "put('key', '')"])
@pytest.mark.parametrize("function", ["run_blocking()", "asyncio.run(run_async())"])
def test_sigint_ends_a_program_whose_call_waits(install_root, records, function, call):
    """The program has 60 s to exit, and its call would wait for 600 s."""
    with pause_nodes(records):
        result = run_python(install_root, f"""
            import asyncio, os, signal, sys, threading, rpstore
            def run_blocking():
                with rpstore.Client(sys.argv[1], timeout=600) as client:
                    client.{call}
            async def run_async():
                async with rpstore.AsyncClient(sys.argv[1], timeout=600) as client:
                    await client.{call}
            signal.signal(signal.SIGINT, signal.default_int_handler)
            threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
            {function}""", records.seeds)
    assert result.returncode == -signal.SIGINT, result.stderr


def run_with_interrupted_delivery(rpstore, monkeypatch, coroutine):
    """Raises KeyboardInterrupt once the first result has left the native queue, and continues."""
    def interrupt_delivery(queue, call_id):
        monkeypatch.setattr(rpstore._native.CallQueue, "take_outcome", take_outcome)
        queue.take_outcome(call_id)
        raise KeyboardInterrupt

    take_outcome = rpstore._native.CallQueue.__dict__["take_outcome"]
    monkeypatch.setattr(rpstore._native.CallQueue, "take_outcome", interrupt_delivery)
    with closing(asyncio.new_event_loop()) as loop:
        task = loop.create_task(asyncio.wait_for(coroutine, 60))
        with pytest.raises(KeyboardInterrupt):
            loop.run_until_complete(task)
        return loop.run_until_complete(task)


def test_interrupted_delivery_ends_every_asyncio_call(rpstore, records, monkeypatch):
    async def put_records():
        async with rpstore.AsyncClient(records.seeds, timeout=600) as client:
            return await asyncio.gather(*(client.put(f"k{index}", "") for index in range(20)),
                                        return_exceptions=True)

    errors = run_with_interrupted_delivery(rpstore, monkeypatch, put_records())
    assert [type(error) for error in errors if error] == [rpstore.OutcomeUnknownError]


def test_interrupted_delivery_fails_an_asyncio_stream(rpstore, records, monkeypatch):
    async def read_records():
        async with rpstore.AsyncClient(records.seeds, timeout=600) as client:
            return [record async for record in client.scan_stream(prefix="R1/")]

    with pytest.raises(rpstore.UnavailableError, match="interrupted"):
        run_with_interrupted_delivery(rpstore, monkeypatch, read_records())


def test_asyncio_client_closes_after_the_main_thread_has_returned(install_root, records):
    result = run_python(install_root, """
        import asyncio, concurrent.futures.thread, sys, threading, rpstore
        async def store_record():
            async with rpstore.AsyncClient(sys.argv[1], timeout=600) as client:
                threading.main_thread().join()
                await client.put("key", "value")
            print("closed")
        threading.Thread(target=asyncio.run, args=(store_record(),)).start()""", records.seeds)
    assert (result.stdout, result.stderr) == ("closed\n", "")
