"""Exports with `--columns all`, imported again."""

import json

import pytest

from record_files import import_records

KEY_OPTIONS = ("--route-column", "route", "--time-column", "time", "--id-column", "id")


def export_and_import(cluster, route, output_format):
    text = cluster.run_command("scan", "--route", route, "--columns", "all",
                               "--format", output_format).stdout
    cluster.run_command("erase-range", "--route", route, "--yes")
    cluster.run_command("import", "-", "--format", output_format, *KEY_OPTIONS, input_text=text)
    return text


def make_record(route, index, **members):
    return {"key": f"{route}/2027-01-08T06:00:00.000000Z/P{index:02}", "value": json.dumps(members)}


@pytest.mark.parametrize("output_format", ["csv", "jsonl"])
def test_member_after_the_withheld_part_keeps_its_name(cluster, output_format):
    import_records(cluster, [make_record("R1", index, text="x" * 10**6) for index in range(79)]
                   + [make_record("R1", 79, text="y", damage="wet")])
    export_and_import(cluster, "R1", output_format)
    assert cluster.run_command("scan", "--where", "damage=wet", "--count").stdout == "1\n"
    assert cluster.run_command("scan", "--columns", "all", "--format", "csv", "--limit", 1
                               ).stdout.startswith("route,time,id,text\n")


@pytest.mark.parametrize("output_format", ["csv", "jsonl"])
def test_second_export_equals_the_first(shared_cluster, output_format):
    import_records(shared_cluster, [
        make_record(output_format, 0, time=1799388000000, value=3, key="k", drift=-1e-05)])
    first_text = export_and_import(shared_cluster, output_format, output_format)
    assert "value.time" in first_text and "'" not in first_text
    assert export_and_import(shared_cluster, output_format, output_format) == first_text


def test_null_is_an_empty_cell(shared_cluster):
    import_records(shared_cluster, [make_record("nulls", 0, alert=None),
                                    make_record("nulls", 1, alert="null")])
    assert shared_cluster.run_command("scan", "--route", "nulls", "--columns", "id,alert",
                                      "--format", "csv").stdout == "id,alert\nP00,\nP01,null\n"
