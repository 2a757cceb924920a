"""The packages that `make deb wheel` leaves in dist/: the Python client and the examples."""

import asyncio
import json
import os
import re
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

import pytest

from harness import run_rpstore
from known_bugs import known_bug
from record_files import import_records, make_records


@pytest.fixture
def client(rpstore, shared_cluster):
    with rpstore.Client(shared_cluster.seeds) as client:
        yield client


def test_python_raises_one_exception_class_per_status(rpstore, client):
    client.insert(b"single/\xff", "é")
    assert client.get(b"single/\xff") == "é".encode()
    with pytest.raises(rpstore.AlreadyExistsError):
        client.insert(b"single/\xff", "other")
    client.erase(b"single/\xff")
    with pytest.raises(rpstore.NotFoundError):
        client.get(b"single/\xff")
    with pytest.raises(rpstore.InvalidArgumentError, match="1024"):
        client.put("k" * 1025, "")
    outcomes = client.write([rpstore.Mutation.put("single/a", ""), rpstore.Mutation.erase("")])
    assert [type(outcome) for outcome in outcomes] == [type(None), rpstore.InvalidArgumentError]
    assert len(client.locate("single/a").replicas) == 3


def test_python_scans_across_stream_pages(client):
    records = [(b"large/%04d" % index, os.urandom(20000)) for index in range(1200)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda record: client.put(*record), records))
    assert client.scan(prefix="large/") == records
    assert list(client.scan_stream(prefix="large/")) == records
    assert list(client.scan_stream(prefix="large/", reverse=True, limit=1199)) == records[:0:-1]
    client.erase_range("large/0001", "large/9999")
    assert client.scan("large/", "large0") == records[:1]


@pytest.mark.parametrize("bounds", [("", "bound0"), ("bound/", ""), ("bound/", None)])
def test_python_range_erasure_needs_both_bounds(rpstore, client, bounds):
    client.put("bound/a", "1")
    with pytest.raises(rpstore.InvalidArgumentError, match="bound is empty or missing"):
        client.erase_range(*bounds)
    assert client.get("bound/a") == b"1"


def test_python_key_codec_requires_a_time_zone(rpstore):
    time = datetime(2027, 1, 8, 7, 0, 0, 1, tzinfo=timezone(timedelta(hours=1)))
    key = rpstore.encode_key("R17", time, "42")
    assert key == b"R17/2027-01-08T06:00:00.000001Z/42"
    assert rpstore.decode_key(key) == ("R17", time, "42")
    for undecodable_key in key + b"\xff", key.replace(b"2027", b"0000"):
        with pytest.raises(rpstore.InvalidArgumentError, match="DecodedKey"):
            rpstore.decode_key(undecodable_key)
    with pytest.raises(rpstore.InvalidArgumentError, match="time zone"):
        rpstore.encode_key("R17", datetime(2027, 1, 8), "42")


def test_python_route_query_is_never_silently_empty(rpstore, client):
    now = datetime.now(timezone.utc)
    with pytest.raises(rpstore.InvalidArgumentError, match="is after until"):
        client.scan_route("R17", now, now - timedelta(hours=1))
    with pytest.raises(rpstore.InvalidArgumentError, match="whitespace"):
        client.scan_route("R17 ", now, now)


def run_python(install_root, program, *arguments, wrapper=()):
    return subprocess.run([*wrapper, sys.executable, "-c", textwrap.dedent(program), *arguments],
                          env={**os.environ, "PYTHONPATH": install_root / "python"}, text=True,
                          capture_output=True, timeout=60)


def test_python_exits_cleanly_with_daemon_threads_in_calls(install_root, shared_cluster):
    for _ in range(10):
        result = run_python(install_root, """
            import contextlib, sys, threading, time, rpstore
            client = rpstore.Client(sys.argv[1])
            def repeat_call(call, *arguments):
                while True:
                    with contextlib.suppress(rpstore.Error):
                        call(*arguments)
            for call in [(client.get, ""), (client.get, "absent"), (client.put, "daemon", ""),
                         (client.scan, "daemon", "daemon0")] * 2:
                threading.Thread(target=repeat_call, args=call, daemon=True).start()
            time.sleep(0.1)""", shared_cluster.seeds)
        assert (result.returncode, result.stderr) == (0, "")


def test_asyncio_client_runs_calls_concurrently(rpstore, shared_cluster):
    times = [datetime(2027, 1, 8, tzinfo=timezone.utc) + timedelta(index) for index in range(1000)]
    records = [(rpstore.encode_key("A1", time, "P"), os.urandom(20000)) for time in times]

    async def run_calls():
        async with rpstore.AsyncClient(shared_cluster.seeds, timeout=30) as client:
            await asyncio.gather(*(client.insert(*record) for record in records))
            assert await client.write([rpstore.Mutation.put("A10", "next")]) == [None]
            assert await client.scan_route("A1", limit=3, reverse=True) == records[:-4:-1]
            assert await client.scan_route("A1", until=times[2]) == records[:2]
            assert [record async for record in client.scan_stream(prefix="A1/")] == records
            assert await client.get("A10") == b"next"
            await client.erase("A10")
            with pytest.raises(rpstore.NotFoundError):
                await client.get("A10")

    asyncio.run(run_calls())


def test_asyncio_call_can_be_cancelled_and_its_client_reused(rpstore, cluster):
    client = rpstore.AsyncClient(cluster.seeds, timeout=60)
    for node in cluster.nodes:
        node.pause()
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(client.get("key"), 0.1))
    for node in cluster.nodes:
        node.resume()
    assert asyncio.run(client.scan()) == []


ASYNCIO_BURST_PROGRAM = """
    import asyncio, json, sys, time, rpstore
    seeds, method, call_count, timeout = sys.argv[1], sys.argv[2], *map(int, sys.argv[3:])
    async def count_records(client):
        if method == "scan":
            return len(await client.scan(prefix="burst/"))
        return sum([1 async for _ in client.scan_stream(prefix="burst/")])
    async def measure_call(client):
        start_time = time.monotonic()
        try:
            outcome = await count_records(client)
        except rpstore.Error as error:
            outcome = error.code
        return outcome, time.monotonic() - start_time
    async def run_burst():
        async with rpstore.AsyncClient(seeds, timeout=timeout) as client:
            calls = asyncio.gather(*(measure_call(client) for _ in range(call_count)))
            await asyncio.sleep(0)
            time.sleep(1.5)  # Results arrive while the event loop takes none.
            return await calls
    calls = asyncio.run(run_burst())
    peak_mib = int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10
    print(json.dumps([calls, peak_mib]))"""


def test_asyncio_burst_of_large_scans_is_bounded_in_memory_and_time(install_root, cluster):
    import_records(cluster, make_records("burst/", 50_000, value_bytes=200))

    def run_burst(method, call_count, timeout):
        result = run_python(install_root, ASYNCIO_BURST_PROGRAM, cluster.seeds, method,
                            str(call_count), str(timeout))
        assert result.stderr == ""
        calls, peak_mib = json.loads(result.stdout)
        assert peak_mib < 500
        return {outcome for outcome, _ in calls}, max(latency for _, latency in calls)

    outcomes, max_latency = run_burst("scan", 1000, timeout=3)
    assert outcomes == {50_000, "overloaded"}
    assert max_latency < 3.5
    assert run_burst("scan_stream", 100, timeout=30)[0] == {50_000}
    with known_bug("k20-saturated-client-returns-late", intermittent=True):
        assert max_latency <= 3.1


def test_python_accepts_an_infinite_timeout_and_a_huge_limit(rpstore, cluster):
    with rpstore.Client(cluster.seeds, timeout=float("inf")) as client:
        client.put("huge/key", "value")
        assert client.scan(prefix="huge/", limit=2**64) == [(b"huge/key", b"value")]
    for timeout in ("nan", "-inf"):
        with pytest.raises(rpstore.InvalidArgumentError):
            rpstore.Client(cluster.seeds, timeout=float(timeout))


def test_python_refuses_a_lone_surrogate_as_an_invalid_argument(rpstore, client, shared_cluster):
    text = os.fsdecode(b"surrogate/\xff")

    async def put_async():
        async with rpstore.AsyncClient(shared_cluster.seeds) as async_client:
            await async_client.put("surrogate/key", text)

    for call in (
        lambda: client.put(text, "value"),
        lambda: client.get(text),
        lambda: client.write([rpstore.Mutation.put("surrogate/key", text)]),
        lambda: client.scan(prefix=text),
        lambda: client.scan("a", text),
        lambda: client.scan_route(text),
        lambda: rpstore.decode_key(text),
        lambda: rpstore.Client([text]),
        lambda: asyncio.run(put_async()),
    ):
        with pytest.raises(rpstore.InvalidArgumentError, match="surrogates not allowed"):
            call()
    assert client.scan(prefix="surrogate/") == []
    with pytest.raises(TypeError):
        client.put("surrogate/key", 1)


def test_asyncio_cancelled_scans_and_suspended_streams_hold_no_read_budget(rpstore, cluster):
    import_records(cluster, make_records("held/", 50_000, value_bytes=200))

    async def run_calls():
        async with rpstore.AsyncClient(cluster.seeds, timeout=30) as client:
            streams = [client.scan_stream() for _ in range(10)]
            for stream in streams:
                await anext(stream)
            scans = [asyncio.create_task(client.scan()) for _ in range(30)]
            await asyncio.wait(scans, return_when=asyncio.FIRST_COMPLETED)
            for scan in scans:
                scan.cancel()
            assert len(await client.scan()) == 50_000
            assert len([record async for record in streams[0]]) == 49_999

    asyncio.run(run_calls())


@pytest.mark.parametrize("ending", ["close", "stop"])
def test_asyncio_stream_of_a_closed_loop_holds_no_read_budget(install_root, cluster, ending):
    import_records(cluster, make_records("closed/", 100_000, 200))
    result = run_python(install_root, """
        import asyncio, sys, time, rpstore
        client = rpstore.AsyncClient(sys.argv[1], timeout=20)

        async def read_first_record():
            async for record in client.scan_stream(prefix="closed/"):
                return record

        for _ in range(8):
            loop = asyncio.new_event_loop()
            assert loop.run_until_complete(read_first_record())
            if sys.argv[2] == "close":
                loop.close()
            time.sleep(0.3)
        """, cluster.seeds, ending)
    assert result.returncode == 0, result.stderr


def test_library_name_has_the_minor_version(install_root):
    [library_path] = install_root.glob("usr/lib/**/librpstore.so")
    version = run_rpstore("--version").stdout.split()[-1]
    assert os.readlink(library_path) == f"librpstore.so.{version.rpartition('.')[0]}"


def test_package_keeps_the_library_of_the_previous_release_until_its_removal(deb_path, tmp_path):
    library_directory = tmp_path / "usr/lib"
    library_directory.mkdir(parents=True)
    (tmp_path / "etc").mkdir()
    library_path = library_directory / "librpstore.so.0.7.0"
    subprocess.run(["cc", "-shared", "-x", "c", os.devnull, "-Wl,-soname,librpstore.so.0.7",
                    "-o", library_path], check=True)
    expected_content = library_path.read_bytes()
    subprocess.run(["dpkg", "--control", deb_path, tmp_path / "control"], check=True)
    environment = os.environ | {"DPKG_ROOT": str(tmp_path), "PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}

    subprocess.run([tmp_path / "control/preinst", "upgrade", "0.7.0"], env=environment, check=True)
    # dpkg removes the files of 0.7.0, and postinst runs ldconfig.
    library_path.unlink()
    subprocess.run(["ldconfig", "-r", tmp_path], env=environment, check=True)
    assert (library_directory / "librpstore.so.0.7").read_bytes() == expected_content

    subprocess.run([tmp_path / "control/postrm", "remove"], env=environment, check=True)
    assert not list(library_directory.iterdir())


def test_links_of_the_installed_manual_resolve(install_root):
    target_paths = [
        page_path.parent / target
        for page_path in (install_root / "usr/share/doc/rpstore").rglob("*.md")
        for target in re.findall(r"\]\(([\w./-]+)[#)]", page_path.read_text())]
    assert target_paths
    assert [path for path in target_paths if not path.exists()] == []


def test_client_library_logs_to_standard_error(install_root, tmp_path):
    run_rpstore("cert", "create-ca", "--ca-dir", tmp_path / "ca")
    run_rpstore("cert", "issue", "--ca-dir", tmp_path / "ca", "--role", "reader",
                "--out", tmp_path / "reader")
    result = run_python(install_root, """
        import pathlib, socket, sys, time, rpstore
        listener = socket.create_server(("127.0.0.1", 0))
        client = rpstore.Client("%s:%d" % listener.getsockname(), timeout=1, tls_dir=sys.argv[1])
        pathlib.Path(sys.argv[1], "tls.crt").write_text("not a certificate")
        time.sleep(1.1)  # The next connection checks the files again.
        client.get("key")""", tmp_path / "reader")
    assert result.stdout == "" and "[warning]" in result.stderr
    [library_path] = install_root.glob("python/rpstore/_native*.so")
    assert b"default_logger" not in subprocess.check_output(["nm", "--dynamic", library_path])


def test_python_scan_without_quorum_raises(rpstore, cluster):
    cluster.run_command("put", "key", "value")
    for node in cluster.nodes[1:]:
        node.kill()
    with rpstore.Client(cluster.seeds, timeout=0.5) as client:
        for scan in client.scan, client.scan_stream:
            with pytest.raises(rpstore.UnavailableError):
                list(scan())


def test_installed_examples_run_against_a_tls_cluster(install_root, start_cluster, tmp_path):
    binary_path = install_root / "usr/bin/rpstore"
    examples = install_root / "usr/share/doc/rpstore/examples"

    def run_program(*command, **variables):
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd=tmp_path,
                              env={**os.environ, **variables}).stdout

    run_program(binary_path, "cert", "create-ca", "--ca-dir", "ca")
    for role in "node", "admin", "writer", "reader":
        run_program(binary_path, "cert", "issue", "--ca-dir", "ca", "--role", role, "--out", role)
    node = start_cluster(http=True, binary_path=binary_path,
                         server_options=["--tls-dir", tmp_path / "node"],
                         client_options=["--tls-dir", tmp_path / "admin"]).nodes[0]

    def run_curl_example(role):
        return run_program("bash", examples / "route_query.sh", "https://localhost",
                           "--connect-to", f"::{node.http_address}", "--cacert", "ca/ca.crt",
                           "--cert", f"{role}/tls.crt", "--key", f"{role}/tls.key")

    run_program("cmake", "-S", examples / "cpp", "-B", "build",
                f"-DCMAKE_PREFIX_PATH={install_root}/usr")
    run_program("cmake", "--build", "build")
    assert "parcel-cpp loaded in Oslo" in run_program("build/route_query", node.address, "writer")
    assert run_program(sys.executable, examples / "route_query.py", RPSTORE_SEEDS=node.address,
                       RPSTORE_TLS_DIR="writer", PYTHONPATH=install_root / "python") == (
        "parcel-cpp loaded in Oslo\nparcel-python loaded in Oslo\n")
    assert '"count":3' in run_curl_example("writer")
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        run_curl_example("reader")
    assert "permission_denied" in refusal.value.stdout
