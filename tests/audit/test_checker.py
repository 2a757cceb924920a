"""The checker accepts correct histories and rejects each kind of altered one."""

import itertools
import random

import pytest

from audit.checker import Interval, check_failover, check_history
from audit.deadlines import check_deadlines
from audit.expiry import RetentionSetting, check_expired_writes, list_expirations
from audit.history import (
    ALREADY_EXISTS, DATA_LOSS, EXPIRED, OK, OUTCOME_UNKNOWN, UNAVAILABLE, KeyRange, Operation, Read,
    Write, format_route_key, format_time,
)
from audit.late_writes import check_late_puts


def make_write(kind, key, value_hash, start, status=OK, duration=1.0):
    return Write("w", kind, start, start + duration, status, *KeyRange.for_key(key), value_hash)


def make_scan(records, start=20, duration=1.0, status=OK, low="a", **options):
    return Read("r", "scan", start, start + duration, status, low, "z",
                [key for key, _ in records], [value for _, value in records], **options)


WRITES = [
    make_write("insert", "a", 1, 0), make_write("put", "b", 2, 0), make_write("put", "b", 3, 2),
    make_write("put", "c", 4, 0), Write("w", "erase_range", 2, 3, OK, "c", "d", None),
    make_write("put", "d", 5, 0, UNAVAILABLE), make_write("insert", "a", 6, 2, ALREADY_EXISTS),
    make_write("insert", "e", 7, 0, OUTCOME_UNKNOWN),
]
A, B, E = ("a", 1), ("b", 3), ("e", 7)
LOSS_OF_B = Write("w", DATA_LOSS, 10, 11, OK, "b", "c", None)


def test_correct_history_passes():
    assert not check_history([
        *WRITES, make_scan([A, B]), make_scan([A, B, E], 30), make_scan([A], limit=1),
        make_scan([E, B], 30, limit=2, reverse=True), make_scan([], 50, status=UNAVAILABLE),
    ], [Interval(40, 60)])


@pytest.mark.parametrize("records", [[A], [A, B], [A, ("b", 2)]])
def test_accepted_data_loss_passes(records):
    assert not check_history([*WRITES, LOSS_OF_B, make_scan(records), make_scan(records, 30)])


@pytest.mark.parametrize("records", [[A, B], [A, ("b", 2)]])
def test_loss_of_a_write_that_no_survivor_had_passes(records):
    assert not check_history([*WRITES, LOSS_OF_B._replace(held_until=1.5), make_scan(records)])


def test_unknown_put_must_not_follow_a_write_that_began_after_it_returned():
    put, read = make_write("put", "a", 1, 0, OUTCOME_UNKNOWN), make_scan([A])
    later_write = make_write("erase", "a", None, 2)
    assert not check_history([put, later_write, read])
    [violation] = check_late_puts([put, later_write, read])
    assert violation.rule == "late_write"
    for operations in ([put, later_write._replace(start=0.5), read],
                       [put, later_write._replace(end=20.5), read],
                       [put, later_write, LOSS_OF_B._replace(low="a"), read],
                       [put._replace(client="http-5s-a-0"), later_write, read]):
        assert not list(check_late_puts(operations))


def test_batch_in_order_passes():
    assert not check_history([
        make_write("put", "a", 2, 0), make_write("insert", "a", 3, 0, ALREADY_EXISTS),
        make_write("erase", "a", None, 0), make_write("insert", "a", 1, 0),
        make_scan([("a", 2)], 0.5), make_scan([A])])


ALTERATIONS = {
    "loss outside the listed range": ([LOSS_OF_B, make_scan([B])], "not_linearizable"),
    "loss after the recovery": ([LOSS_OF_B, make_scan([A, B]), make_scan([A, ("b", 2)], 30)],
                                "not_linearizable"),
    "survivor had the record": ([LOSS_OF_B._replace(held_until=1.5), make_scan([A])],
                                "avoidable_loss"),
    "survivor had the value": ([LOSS_OF_B._replace(held_until=5), make_scan([A, ("b", 2)])],
                               "avoidable_loss"),
    "lost record returns": ([LOSS_OF_B, make_scan([A]), make_scan([A, B], 30)], "not_linearizable"),
    "lost record conflicts": ([LOSS_OF_B, make_write("insert", "b", 8, 15, ALREADY_EXISTS),
                               make_scan([A])], "not_linearizable"),
    "lost record": ([make_scan([B])], "not_linearizable"),
    "short result": ([make_scan([A], limit=2)], "not_linearizable"),
    "gap before the limit": ([make_scan([A], limit=1, reverse=True)], "not_linearizable"),
    "stale value": ([make_scan([A, ("b", 2)])], "not_linearizable"),
    "erased record": ([make_scan([A, B, ("c", 4)])], "not_linearizable"),
    "read, then absent": ([make_scan([A, B, E]), make_scan([A, B], 30)], "not_linearizable"),
    "read before the write": ([make_scan([A], -5, limit=1)], "not_linearizable"),
    "applied twice": ([make_scan([A, B, E]), make_write("erase", "e", None, 25),
                       make_scan([A, B, E], 30)], "not_linearizable"),
    "insert overwrites": ([make_write("insert", "a", 8, 20)], "not_linearizable"),
    "false conflict": ([make_write("insert", "c", 8, 20, ALREADY_EXISTS)], "not_linearizable"),
    "batch keeps its first value": (
        [make_write("put", "f", 8, 5), make_write("put", "f", 9, 5), make_scan([A, B, ("f", 8)])],
        "batch_out_of_order"),
    "batch inserts after its put": (
        [make_write("put", "f", 8, 5), make_write("insert", "f", 9, 5)], "batch_out_of_order"),
    "unknown key": ([make_scan([A, B, ("x", 1)])], "record_never_written"),
    "damaged value": ([make_scan([A, ("b", 9)])], "record_never_written"),
    "refused write": ([make_scan([A, B, ("d", 5)])], "refused_write_stored"),
    "duplicate": ([make_scan([A, B, B])], "duplicate_or_unordered_key"),
    "wrong order": ([make_scan([B, A])], "duplicate_or_unordered_key"),
    "out of range": ([make_scan([A, B], low="b")], "key_out_of_range"),
    "over the limit": ([make_scan([A, B], limit=1)], "limit_exceeded"),
    "no quorum": ([make_scan([A, B], 50)], "answer_without_quorum"),
    "internal status": ([make_scan([], status="misdirected")], "undocumented_status"),
}


@pytest.mark.parametrize("name", ALTERATIONS)
def test_altered_history_fails(name):
    operations, expected_rule = ALTERATIONS[name]
    violations = check_history([*WRITES, *operations], [Interval(40, 60)])
    assert expected_rule in {violation.rule for violation in violations}


@pytest.mark.parametrize("operation, expected_count", [
    (make_write("put", "a", 1, 50), 0), (make_write("put", "a", 1, 30, UNAVAILABLE), 0),
    (make_write("put", "a", 1, 50, OUTCOME_UNKNOWN), 1), (make_scan([], 50, status=UNAVAILABLE), 1),
])
def test_request_must_succeed_with_one_node_down(operation, expected_count):
    violations = check_failover([operation._replace(client="cli-5s-a0")], [Interval(40, 60)])
    assert len(violations) == expected_count


@pytest.mark.parametrize("duration, stalls, expected_count", [
    (5.09, [], 0), (5.11, [], 1), (5.3, [Interval(5, 5.25)], 0), (5.3, [Interval(-1, 0.25)], 0),
    (5.3, [Interval(1, 5.1)], 1), (5.3, [Interval(5.2, 9)], 1),
])
def test_only_a_stall_at_entry_or_return_excuses_a_late_call(duration, stalls, expected_count):
    call = make_write("put", "a", 1, 0, UNAVAILABLE, duration)._replace(client="python-5s-a-0")
    assert len(list(check_deadlines([call], {"a": stalls}))) == expected_count


OLD, NEW = (format_route_key("r", 100), 1), (format_route_key("r", 300), 2)
UNDATED = ("r/1970-note", 3)


@pytest.mark.parametrize("operation, expected_rules", [
    (make_scan([OLD, NEW, UNDATED], 5), []), (make_scan([NEW, UNDATED], 40), []),
    (make_write("put", OLD[0], 4, 20, EXPIRED), []), (make_write("insert", OLD[0], 4, 40), []),
    (make_scan([NEW, UNDATED], 5), ["not_linearizable"]),
    (make_scan([OLD, NEW, UNDATED], 40), ["not_linearizable"]),
    (make_scan([NEW]), ["not_linearizable"]), (make_scan([UNDATED]), ["not_linearizable"]),
    (make_write("put", OLD[0], 4, 20), ["expired_key_accepted"]),
    (make_write("put", OLD[0], 4, 40, EXPIRED), ["retained_key_refused"]),
    (make_write("put", NEW[0], 4, 20, EXPIRED), ["retained_key_refused"]),
])
def test_retention_applies_only_to_old_keys_while_it_is_set(operation, expected_rules):
    settings = [RetentionSetting(format_time(200), Interval(10, 11), Interval(30, 31))]
    operations = [*(make_write("put", *record, 0) for record in (OLD, NEW, UNDATED)), operation]
    violations = [*check_history([*operations, *list_expirations(operations, settings)]),
                  *check_expired_writes(operations, settings)]
    assert [violation.rule for violation in violations] == expected_rules


def is_legal_sequence(sequence):
    value_hash = None
    for index, operation in enumerate(sequence):
        if any(later.end < operation.start and later.status != OUTCOME_UNKNOWN
               for later in sequence[index + 1:]):
            return False
        if isinstance(operation, Read):
            if operation.value_hashes != ([] if value_hash is None else [value_hash]):
                return False
            continue
        conflicts = operation.kind == "insert" and value_hash is not None
        if operation.status == (OK if conflicts else ALREADY_EXISTS):
            return False
        if not conflicts:
            value_hash = operation.value_hash
    return True


def draw_operation(generator: random.Random, index: int) -> Operation:
    start, duration = generator.uniform(0, 6), generator.uniform(0, 3)
    kind = generator.choice(["scan", "scan", "insert", "put", "erase"])
    if kind == "scan":
        return make_scan(generator.choice([[], [("a", generator.randrange(5))]]), start, duration)
    status = generator.choice([OK, OUTCOME_UNKNOWN, ALREADY_EXISTS if kind == "insert" else OK])
    return make_write(kind, "a", None if kind == "erase" else index, start, status, duration)


def test_checker_agrees_with_exhaustive_search():
    generator = random.Random(1)
    legal_count = 0
    for _ in range(10_000):
        operations = [draw_operation(generator, index) for index in range(5)]
        is_legal = any(map(is_legal_sequence, itertools.permutations(operations)))
        assert is_legal == (not check_history(operations)), operations
        legal_count += is_legal
    assert 1000 < legal_count < 9000
