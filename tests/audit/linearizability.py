"""Decides whether the operations on one key are linearizable.

The search sweeps the start and end events in time order and keeps every reachable state. Writes
with an unknown outcome never end, so they are kept out of the search: one whose value was read
counts as successful, and the rest become budgets that a later operation may use.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from audit.history import ALREADY_EXISTS, DATA_LOSS, OK, OUTCOME_UNKNOWN, Write

_UNREAD_VALUE = -1
_ANY_VALUE = -2  # After a data loss, until an operation observes the key.
_ANY_PRESENT_VALUE = -3


class Step(NamedTuple):
    start: float
    end: float
    kind: str  # read, insert, conflict (an insert that met another value), or a blind write.
    value_hash: int | None
    client: str


class _Budget(NamedTuple):
    """Counts of writes with an unknown outcome."""

    erasures: int = 0
    stores: int = 0


class _State(NamedTuple):
    value_hash: int | None
    applied: frozenset[int]  # Indexes of the pending steps that have taken effect.
    used: _Budget


def find_illegal_step(writes: Sequence[Write], reads: Sequence[Step]) -> Step | None:
    """Returns the first step that no linearization explains. Each put's value must be unique."""
    if len(writes) == 1 and _is_legal_single_store(writes[0], reads):
        return None
    steps = [*reads, *_convert_writes(writes, reads)]
    events = sorted((time, is_end, index) for index, step in enumerate(steps)
                    for is_end, time in enumerate((step.start, step.end)) if time < math.inf)
    states = {_State(None, frozenset(), _Budget())}
    pending: dict[int, Step] = {}
    budget = _Budget()
    for _, is_end, index in events:
        step = steps[index]
        if step.end == math.inf:
            is_erasure = step.value_hash is None
            budget = _Budget(budget.erasures + is_erasure, budget.stores + (not is_erasure))
        elif not is_end:
            pending[index] = step
        else:
            states = _complete_step(states, pending, index, budget)
            del pending[index]
            if not states:
                return step
    return None


def _is_legal_single_store(write: Write, reads: Sequence[Step]) -> bool:
    """Decides the case of most keys without a search: absent until some instant, then present."""
    absences = [read.start for read in reads if read.value_hash is None]
    presences = [read.end for read in reads if read.value_hash == write.value_hash]
    return (write.status == OK and write.value_hash is not None
            and len(absences) + len(presences) == len(reads)
            and max([write.start, *absences]) < min([write.end, *presences]))


def _convert_writes(writes: Sequence[Write], reads: Sequence[Step]) -> Iterator[Step]:
    first_read_ends: dict[int | None, float] = {
        read.value_hash: read.end for read in sorted(reads, key=lambda read: -read.end)
        if read.value_hash is not None}
    for write in writes:
        step = Step(write.start, write.end, write.kind, write.value_hash, write.client)
        if write.kind == DATA_LOSS:
            yield step._replace(value_hash=_ANY_VALUE)
        elif write.status == OK:
            is_unread_put = write.kind == "put" and write.value_hash not in first_read_ends
            yield step._replace(value_hash=_UNREAD_VALUE) if is_unread_put else step
        elif write.status == ALREADY_EXISTS:
            yield step._replace(kind="conflict")
        elif write.status == OUTCOME_UNKNOWN:
            end = first_read_ends.get(write.value_hash, math.inf)
            yield step._replace(end=max(write.start, end))


def _complete_step(states: set[_State], pending: dict[int, Step], ending_index: int,
                   budget: _Budget) -> set[_State]:
    """Returns the reachable states in which step `ending_index` has taken effect."""
    completed: dict[tuple[int | None, frozenset[int]], set[_Budget]] = defaultdict(set)
    visited, stack = set(states), list(states)
    while stack:
        state = stack.pop()
        # A step that leaves the value as it is loses nothing by taking effect at once.
        applied = state.applied | {index for index, step in pending.items()
                                   if _is_satisfied(step, state.value_hash)}
        if ending_index in applied:
            completed[state.value_hash, applied - {ending_index}].add(state.used)
            continue
        for successor in _list_successors(state._replace(applied=applied), pending, budget):
            if successor not in visited:
                visited.add(successor)
                stack.append(successor)
    return {_State(*key, used) for key, budgets in completed.items()
            for used in _list_minimal_budgets(budgets)}


def _list_minimal_budgets(budgets: set[_Budget]) -> Iterator[_Budget]:
    min_stores = math.inf
    for budget in sorted(budgets):
        if budget.stores < min_stores:
            min_stores = budget.stores
            yield budget


def _is_satisfied(step: Step, value_hash: int | None) -> bool:
    if step.kind == "conflict":
        return value_hash not in (None, _ANY_VALUE, step.value_hash)
    return step.kind == "read" and value_hash == step.value_hash


def _list_successors(state: _State, pending: dict[int, Step], budget: _Budget) -> Iterator[_State]:
    if state.value_hash == _ANY_VALUE:
        yield from (state._replace(value_hash=value) for value in (None, _ANY_PRESENT_VALUE))
    if state.value_hash == _ANY_PRESENT_VALUE:
        yield from (state._replace(value_hash=step.value_hash) for step in pending.values()
                    if step.kind == "read" and step.value_hash is not None)
    # Of several writes with the same effect, the one that ends first can take effect first.
    candidates = {step.value_hash: (index, step)
                  for index, step in sorted(pending.items(), key=lambda item: -item[1].end)
                  if index not in state.applied and step.kind not in ("read", "conflict")}
    for index, step in candidates.values():
        if step.kind != "insert" or state.value_hash in (None, step.value_hash):
            yield _State(step.value_hash, state.applied | {index}, state.used)
    erasures, stores = state.used
    if state.value_hash is not None and erasures < budget.erasures:
        yield _State(None, state.applied, _Budget(erasures + 1, stores))
    if state.value_hash is None and stores < budget.stores:
        yield _State(_UNREAD_VALUE, state.applied, _Budget(erasures, stores + 1))
