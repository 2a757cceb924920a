"""The Python client stays within its threads, memory, descriptors and timeouts."""

import asyncio
import os
import time

import pytest

from harness import reserve_port
from record_files import import_records, make_records
from test_packages import run_python

# Defines measure_peak_mebibytes for the programs of run_measurement.
MEASUREMENT_PREAMBLE = """
        import asyncio, re, sys, rpstore
        def measure_peak_mebibytes():
            return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) // 1024
"""


def run_measurement(install_root, cluster, program):
    """Returns the integer that `program` prints. Its indentation must be that of the preamble."""
    result = run_python(install_root, MEASUREMENT_PREAMBLE + program, cluster.seeds)
    assert result.returncode == 0, result.stderr
    return int(result.stdout)


@pytest.fixture
def silent_address():
    """An address that accepts connections and never answers."""
    with reserve_port() as listener:
        listener.listen()
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def test_large_scan_does_not_abort_if_no_thread_can_start(install_root, shared_cluster):
    import_records(shared_cluster, make_records("threads/", 50_000))
    # An impossible stack size gives EAGAIN as RLIMIT_NPROC does, from which root is exempt.
    result = run_python(install_root, """
        import contextlib, ctypes, sys, rpstore
        client = rpstore.Client(sys.argv[1], timeout=30)
        client.get("threads/000000")
        libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(128)
        assert libc.pthread_attr_init(attributes) == 0
        assert libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 60)) == 0
        assert libc.pthread_setattr_default_np(attributes) == 0
        print("scanning", flush=True)
        with contextlib.suppress(rpstore.Error):
            assert len(client.scan(prefix="threads/")) == 50_000
        """, shared_cluster.seeds)
    assert result.stdout == "scanning\n", result.stderr
    assert result.returncode == 0, result.stderr


def test_stream_does_not_keep_the_blocks_of_overwritten_values(rpstore, install_root,
                                                               start_cluster):
    cluster = start_cluster(server_options=["--memory-limit", "256MiB"])
    put = rpstore.Mutation.put
    with rpstore.Client(cluster.seeds, timeout=60) as client:
        for start in range(0, 1500, 50):
            assert not any(client.write([
                put(f"{index:04}/{name}", value) for index in range(start, start + 50)
                for name, value in [("large", "label " * 43_000), ("small", "x" * 200)]]))
        assert not any(client.write([put(f"{index:04}/large", "") for index in range(1500)]))
    growth_mebibytes = run_measurement(install_root, cluster, """
        client = rpstore.Client(sys.argv[1], timeout=30)
        initial_mebibytes = measure_peak_mebibytes()
        assert sum(1 for _ in client.scan_stream()) == 3000
        print(measure_peak_mebibytes() - initial_mebibytes)
        """)
    assert growth_mebibytes < 160


def test_paused_stream_of_small_records_holds_about_one_page(rpstore, install_root, cluster):
    with rpstore.Client(cluster.seeds, timeout=60) as client:
        for start in range(0, 900_000, 50_000):
            assert not any(client.write([rpstore.Mutation.put(f"{index:010}", "0123456789")
                                         for index in range(start, start + 50_000)]))
    growth_mebibytes = run_measurement(install_root, cluster, """
        async def measure_further_stream():
            client = rpstore.AsyncClient(sys.argv[1], timeout=30)
            streams, peaks = [client.scan_stream() for _ in range(2)], []
            for stream in streams:
                await anext(stream)
                await asyncio.sleep(3)
                peaks.append(measure_peak_mebibytes())
            print(peaks[1] - peaks[0])
        asyncio.run(measure_further_stream())
        """)
    assert growth_mebibytes < 64


def test_paused_stream_counts_overwritten_values_in_its_page(rpstore, install_root, start_cluster):
    # The small memtable makes the first values reach a segment before they are overwritten.
    cluster = start_cluster(server_options=["--memory-limit", "256MiB"])
    put = rpstore.Mutation.put
    with rpstore.Client(cluster.seeds, timeout=60) as client:
        for start in range(0, 9000, 1000):
            assert not any(client.write([put(f"{index:06}", f"{index:06}" * 1500)
                                         for index in range(start, start + 1000)]))
        assert not any(client.write([put(f"{index:06}", "s")
                                     for index in range(9000) if index % 10 >= 3]))
    mebibytes_per_stream = run_measurement(install_root, cluster, """
        async def measure_streams():
            client = rpstore.AsyncClient(sys.argv[1], timeout=30)
            streams, peaks = [client.scan_stream() for _ in range(9)], []
            for stream in streams:
                await anext(stream)
                await asyncio.sleep(0.5)
                peaks.append(measure_peak_mebibytes())
            print((peaks[-1] - peaks[0]) // 8)
        asyncio.run(measure_streams())
        """)
    assert mebibytes_per_stream < 36


def test_cancelled_calls_keep_no_descriptors(rpstore, silent_address):
    async def count_new_descriptors():
        client = rpstore.AsyncClient(silent_address, timeout=5)
        initial_count = len(os.listdir("/proc/self/fd"))
        for _ in range(100):
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(client.get("key"), 0.001)
        return len(os.listdir("/proc/self/fd")) - initial_count

    new_descriptor_count = asyncio.run(count_new_descriptors())
    assert new_descriptor_count < 10


def test_concurrent_locate_calls_end_within_their_timeout(rpstore, silent_address):
    async def measure_seconds():
        async with rpstore.AsyncClient(silent_address, timeout=1) as client:
            start_time = time.monotonic()
            # Four times the threads of the event loop's default executor.
            calls = [client.locate("key") for _ in range(4 * min(32, os.cpu_count() + 4))]
            errors = await asyncio.gather(*calls, return_exceptions=True)
            assert all(isinstance(error, rpstore.UnavailableError) for error in errors)
            return time.monotonic() - start_time

    elapsed_seconds = asyncio.run(measure_seconds())
    assert elapsed_seconds < 2.5
