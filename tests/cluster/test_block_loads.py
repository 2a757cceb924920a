"""`import`, `restore` and the preload send sorted records as blocks, with unchanged results."""

from harness import wait_until
from record_files import format_json_lines, import_records, make_records, scan_records

REPLICA_COUNT = 3


def wait_for_block_records(cluster, min_count):
    def has_count():
        stored_count = cluster.sum_metrics()["rpstore_block_records_stored_total"]
        return stored_count >= REPLICA_COUNT * min_count

    wait_until(has_count, f"each replica has stored {min_count} records in blocks")


def test_sorted_import_reports_each_conflicting_line_and_stores_the_others(start_cluster):
    cluster = start_cluster(http=True)
    records = make_records("key", 20_000)
    records_with_conflict = [*records[:15_000], {**records[15_000], "value": "first"},
                             *records[15_001:]]
    import_records(cluster, [records_with_conflict[15_000]])

    result = cluster.run_command("import", "-", input_text=format_json_lines(records), check=False)

    assert result.returncode == 1
    assert result.stderr.count("line ") == 1 and "line 15001" in result.stderr
    assert scan_records(cluster) == records_with_conflict
    wait_for_block_records(cluster, 15_000)
    cluster.run_command("import", "-", "--overwrite", input_text=format_json_lines(records))
    assert scan_records(cluster) == records
    cluster.run_command("verify")


def test_restore_of_a_preloaded_cluster_survives_a_restart(start_cluster, tmp_path):
    source, target = start_cluster(http=True), start_cluster(http=True)
    run = source.start_bench("--preload", 200_000, "--preload-threads", 1, "--duration", "0s")
    run.wait_for_report()
    wait_for_block_records(source, 100_000)
    source.run_command("backup", tmp_path / "backup")

    target.run_command("restore", tmp_path / "backup")

    wait_for_block_records(target, 150_000)
    for node in target.nodes:
        node.kill()
    for node in target.nodes:
        node.start()
    target.wait_until_healthy()
    assert scan_records(target) == scan_records(source)
