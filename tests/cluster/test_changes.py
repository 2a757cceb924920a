"""Change windows through the command line, HTTP and Python."""

import asyncio
import fcntl
import json
import os
import select
import socket
import subprocess

import pytest

from harness import wait_until
from record_files import import_records, make_records, scan_records
from test_http import send_request


def parse_lines(output):
    return [json.loads(line) for line in output.split("\n")[:-1]]


def read_changes(cluster, *options):
    return parse_lines(cluster.run_command("changes", *options).stdout)


def apply_changes(mirror, lines):
    for line in lines:
        if interval := line.get("erase"):
            for key in [key for key in mirror if interval["from"] <= key < interval["to"]]:
                del mirror[key]
        else:
            mirror[line["key"]] = line["value"]
    return mirror


def scan_as_dictionary(cluster, *options):
    return apply_changes({}, scan_records(cluster, *options))


def test_cursor_file_continues_with_late_records_and_erasures(shared_cluster, tmp_path):
    options = ["--route", "A17", "--cursor-file", tmp_path / "cursor"]
    records = make_records("A17/", 3000)
    import_records(shared_cluster, records + make_records("A18/", 10))
    assert read_changes(shared_cluster, *options) == records
    assert read_changes(shared_cluster, *options) == []

    for key in ["A17/000000-late", "A18/other"]:
        shared_cluster.run_command("put", key, "new")
    shared_cluster.run_command("erase", "A17/000005")
    shared_cluster.run_command("put", "A17/000005", "again")
    assert read_changes(shared_cluster, *options) == [
        {"key": "A17/000000-late", "value": "new"},
        {"erase": {"from": "A17/000005", "to": "A17/000005\0"}},
        {"key": "A17/000005", "value": "again"}]
    assert read_changes(shared_cluster, *options) == []


def test_shards_have_each_record_once(shared_cluster):
    records = [record for route in range(12) for record in make_records(f"B{route:02}/", 500)]
    import_records(shared_cluster, records)
    shards = [read_changes(shared_cluster, "--prefix", "B", "--shard", f"{index}/3")
              for index in range(3)]
    assert all(shards)
    assert sorted(sum(shards, []), key=lambda record: record["key"]) == records


def test_failed_output_keeps_the_cursor(shared_cluster, tmp_path):
    options = ["--prefix", "C", "--cursor-file", tmp_path / "cursor"]
    assert read_changes(shared_cluster, *options) == []
    shared_cluster.run_command("put", "C1", "value")
    with open("/dev/full", "w") as full_disk:
        result = subprocess.run(shared_cluster.make_client_command(["changes", *options]),
                                stdout=full_disk, stderr=subprocess.PIPE, text=True)
    assert result.returncode != 0 and "standard output" in result.stderr
    assert read_changes(shared_cluster, *options) == [{"key": "C1", "value": "value"}]


def open_socket_pair():
    return [end.detach() for end in socket.socketpair()]


@pytest.mark.parametrize("prefix, open_channel", [("L", os.pipe), ("N", open_socket_pair)])
def test_reader_that_exits_without_reading_keeps_the_cursor(shared_cluster, tmp_path, prefix,
                                                            open_channel):
    options = ["--prefix", prefix, "--cursor-file", tmp_path / "cursor"]
    assert read_changes(shared_cluster, *options) == []
    shared_cluster.run_command("put", f"{prefix}1", "value")
    for is_read in False, True:
        reader, writer = open_channel()
        with subprocess.Popen(shared_cluster.make_client_command(["changes", *options]),
                              stdout=writer) as process, open(reader) as output:
            os.close(writer)
            assert select.select([output], [], [], 30)[0]
            if is_read:
                assert json.loads(output.readline()) == {"key": f"{prefix}1", "value": "value"}
        assert process.returncode == (0 if is_read else 3)
    assert read_changes(shared_cluster, *options) == []


def test_cursor_file_is_refused_with_a_datagram_socket(shared_cluster, tmp_path):
    reader, writer = socket.socketpair(type=socket.SOCK_DGRAM)
    command = ["changes", "--prefix", "O", "--cursor-file", tmp_path / "cursor"]
    with reader, writer:
        result = subprocess.run(shared_cluster.make_client_command(command), stdout=writer)
    assert result.returncode == 2 and not (tmp_path / "cursor").exists()


@pytest.mark.parametrize("function_name, error_name, uses_cursor", [
    ("fdatasync", "EROFS", True), ("fdatasync", "EINVAL", True), ("close", "EDQUOT", False)])
def test_late_write_error_fails_the_command(shared_cluster, tmp_path, function_name, error_name,
                                            uses_cursor):
    """A preloaded library fails one system call for the output file."""
    library_path = tmp_path / "fault.so"
    source = f"""
        #include <errno.h>
        #include <sys/stat.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int {function_name}(int descriptor) {{
          struct stat file, output;
          if (fstat(descriptor, &file) || fstat(1, &output) || file.st_ino != output.st_ino)
            return syscall(SYS_{function_name}, descriptor);
          errno = {error_name};
          return -1;
        }}"""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-"], input=source,
                   text=True, check=True)
    shared_cluster.run_command("put", "P1", "value")
    command = ["changes", "--cursor-file", tmp_path / "cursor"] if uses_cursor else ["scan"]
    with open(tmp_path / "output", "w") as output:
        result = subprocess.run(shared_cluster.make_client_command([*command, "--prefix", "P"]),
                                stdout=output, stderr=subprocess.PIPE, text=True,
                                env=os.environ | {"LD_PRELOAD": str(library_path)})
    assert result.returncode == 3 and "standard output" in result.stderr
    assert not (tmp_path / "cursor").exists()


def test_second_run_on_a_cursor_is_refused(shared_cluster, tmp_path):
    options = ["--prefix", "Q", "--cursor-file", tmp_path / "cursor"]
    follower = shared_cluster.start_command("changes", *options, "--follow")
    wait_until((tmp_path / "cursor").exists, "the first window")
    result = shared_cluster.run_command("changes", *options, check=False)
    follower.kill()
    assert result.returncode == 3 and "locked" in result.stderr
    assert read_changes(shared_cluster, *options) == []


def test_shards_that_share_a_pipe_write_whole_lines(shared_cluster):
    records = [record for route in range(8)
               for record in make_records(f"S{route}/", 100, value_bytes=5000)]
    import_records(shared_cluster, records)
    reader, writer = os.pipe()
    processes = [subprocess.Popen(shared_cluster.make_client_command(
        ["changes", "--prefix", "S", "--shard", f"{index}/3"]), stdout=writer)
        for index in range(3)]
    os.close(writer)
    with open(reader, "rb", buffering=0) as output:
        text = b"".join(iter(lambda: output.read(64), b"")).decode()
    assert [process.wait() for process in processes] == [0, 0, 0]
    assert sorted(parse_lines(text), key=lambda record: record["key"]) == records


def test_appended_output_starts_a_line_after_a_partial_write(shared_cluster, tmp_path):
    command = shared_cluster.make_client_command(
        ["changes", "--prefix", "M", "--cursor-file", tmp_path / "cursor"])
    records = make_records("M", 100)
    import_records(shared_cluster, records[1:])
    path = tmp_path / "export.jsonl"
    with path.open("a") as output:
        assert subprocess.run(["prlimit", "--fsize=1000", *command], stdout=output).returncode != 0
        import_records(shared_cluster, records[:1])
        for _ in range(2):
            subprocess.run(command, stdout=output, check=True)
    appended_text = path.read_text()[1000:]
    assert appended_text.startswith("\n")
    assert apply_changes({}, parse_lines(appended_text[1:])) == apply_changes({}, records)


def test_output_that_the_caller_has_locked_is_written(shared_cluster, tmp_path):
    shared_cluster.run_command("put", "U1", "value")
    with open(tmp_path / "output", "a") as output:
        fcntl.lockf(output, fcntl.LOCK_EX)
        subprocess.run(shared_cluster.make_client_command(["changes", "--prefix", "U"]),
                       stdout=output, check=True, timeout=60)
    assert "U1" in (tmp_path / "output").read_text()


def test_output_that_cannot_be_read_starts_a_line(shared_cluster, tmp_path):
    shared_cluster.run_command("put", "T1", "value")
    path = tmp_path / "export.jsonl"
    wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    with path.open("a") as output:
        print('{"key":"T', end="", file=output, flush=True)
        path.chmod(0o200)
        command = shared_cluster.make_client_command(["changes", "--prefix", "T"])
        subprocess.run([*wrapper, *command], stdout=output, check=True)
    path.chmod(0o600)
    assert json.loads(path.read_text().splitlines()[-1]) == {"key": "T1", "value": "value"}


@pytest.mark.parametrize("options, message", [
    (["--prefix", "E"], "another range"),
    (["--prefix", "D", "--shard", "1/2"], "another range"),
    (["--prefix", "D", "--shard", "3"], "such as 3/16"),
    (["--prefix", "D", "--shard", "4/4"], "below the count"),
    (["--prefix", "D", "--follow", "--interval", "0s"], "--interval"),
])
def test_wrong_options_leave_the_cursor_unchanged(shared_cluster, tmp_path, options, message):
    path = tmp_path / "cursor"
    read_changes(shared_cluster, "--prefix", "D", "--cursor-file", path)
    saved = path.read_bytes()
    result = shared_cluster.run_command("changes", *options, "--cursor-file", path, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr
    assert path.read_bytes() == saved


def test_another_file_is_not_overwritten(shared_cluster, tmp_path):
    path = tmp_path / "export.jsonl"
    path.write_text("precious")
    result = shared_cluster.run_command("changes", "--cursor-file", path, check=False)
    assert result.returncode == 2 and "holds no cursor" in result.stderr
    assert path.read_text() == "precious"


def test_follower_reproduces_the_range_across_a_failover_and_its_own_crash(cluster, tmp_path):
    options = ["--route", "F", "--cursor-file", tmp_path / "cursor"]
    records = make_records("F/", 600)
    import_records(cluster, records[:200])
    follower = cluster.start_command("changes", *options, "--follow")
    wait_until(lambda: records[199]["key"] in follower.read_log(), "the first window")
    cluster.find_replicas("F/")[0].kill()
    import_records(cluster, records[200:400])
    wait_until(lambda: records[399]["key"] in follower.read_log(), "the later records")
    follower.kill()

    cluster.run_command("erase", records[300]["key"])
    import_records(cluster, records[400:])
    lines = [json.loads(line) for line in follower.read_log().split("\n")[:-1]
             if line.startswith("{")]
    mirror = apply_changes({}, lines + read_changes(cluster, *options))
    assert mirror == scan_as_dictionary(cluster, "--route", "F")
    assert len(mirror) == 599


def test_follower_retries_a_failed_window_before_its_interval(cluster):
    cluster.run_command("put", "key", "value")
    for node in cluster.nodes:
        node.pause()
    follower = cluster.start_command("changes", "--follow", "--interval", "24h", "--timeout", "1s")
    wait_until(lambda: "Retrying" in follower.read_log(), "a window has failed")
    for node in cluster.nodes:
        node.resume()
    wait_until(lambda: '"value"' in follower.read_log(), "the next window")
    follower.kill()


def test_http_pages_continue_a_window_on_any_node(shared_cluster):
    records = make_records("G/", 3000, value_bytes=5000)
    import_records(shared_cluster, records)
    parameters = {"route": "G"}
    pages = []
    while not pages or not pages[-1]["complete"]:
        node = shared_cluster.nodes[len(pages) % 3]
        status, page = send_request(node, "GET", "/v1/changes", parameters)
        assert status == 200
        pages.append(page)
        parameters["cursor"] = page["cursor"]
    assert len(pages) > 1
    assert [record for page in pages for record in page["records"]] == records

    shared_cluster.run_command("erase", "G/000001")
    shared_cluster.run_command("put", "G/000002", "new")
    _, page = send_request(node, "GET", "/v1/changes", parameters)
    assert page == {"erased": [{"from": "G/000001", "to": "G/000001\0"}], "lost": [],
                    "records": [{"key": "G/000002", "value": "new"}], "cursor": page["cursor"],
                    "complete": True}
    for wrong in [{"route": "H"}, {"cursor": ""}, {"shard": "2/1"}, {"limit": 1}]:
        assert send_request(node, "GET", "/v1/changes", parameters | wrong)[0] == 400


def test_time_bounds_omit_keys_without_a_time(shared_cluster):
    keys = [f"I/2027-01-08T{hour:02}:00:00.000000Z/P" for hour in (5, 7, 9)]
    keys.append("I/2027-01-08T08")
    import_records(shared_cluster, [{"key": key, "value": ""} for key in keys])
    assert read_changes(shared_cluster, "--route", "I", "--since", "2027-01-08T06:00Z",
                        "--until", "2027-01-08T09:00Z") == [{"key": keys[1], "value": ""}]


def test_python_pages_continue_a_window_in_either_client(shared_cluster, rpstore):
    async def read_asynchronously(cursor):
        async with rpstore.AsyncClient(shared_cluster.seeds) as client:
            return await client.read_changes(prefix="J", cursor=cursor)

    records = make_records("J", 4000, value_bytes=5000)
    import_records(shared_cluster, records)
    with rpstore.Client(shared_cluster.seeds) as client:
        pages = [client.read_changes(prefix="J")]
        while not pages[-1].is_complete:
            pages.append(asyncio.run(read_asynchronously(pages[-1].cursor)))
        assert len(pages) > 1
        assert [record for page in pages for record in page.records] == client.scan(prefix="J")

        client.erase("J000001")
        client.put(b"J\xff", "new")
        page = client.read_changes(prefix="J", cursor=pages[-1].cursor)
        assert page == ([(b"J000001", b"J000001\0")], [], [(b"J\xff", b"new")], page.cursor, True)
        for wrong in [{"cursor": ""}, {"cursor": "x"}, {"shard": (2, 2)}, {"cursor": page.cursor}]:
            with pytest.raises(rpstore.InvalidArgumentError):
                client.read_changes(prefix="K", **wrong)
