"""The checker accepts valid histories, and rejects each kind of invalid one."""

import gzip

import pytest

from history.checker import check_round, find_violations
from history.onsale import REQUIRED_CHECKS
from history.records import (ACCOUNTS_PER_BRANCH, ESCROW_LIMIT, TICKET_QUOTA, DatabaseState, Fault,
                             ResourceSample, Restore, Round, SizeSample, Statement, Transaction,
                             encode_record, get_history_path, write_round)
from history.replacement_load import Commit, check_histories

READ_COMMITTED = "read committed"
X, Y = 1, 2


def append(key, element, **fields):
    return Statement(0, append=(key, element), **fields)


def read(*keys_and_lists):
    return Statement(0, reads=list(zip(keys_and_lists[::2], keys_and_lists[1::2])))


def read_index(key, last_element):
    return Statement(0, index_reads=[(key, last_element)])


def make_transaction(*statements, start=0, end=1, outcome="acknowledged", workload="list", **fields):
    """By default all transactions are concurrent."""
    for statement in statements:
        statement.start, statement.end = start, end
    fields.setdefault("commit_request_time", start)
    return Transaction(0, workload, start, end, outcome=outcome, statements=list(statements),
                       last_request_time=start, **fields)


def make_round(transactions, lists=None, receipt_ids=(), balances=None, **fields):
    """Numbers the transactions from 1."""
    for number, transaction in enumerate(transactions, 1):
        transaction.id = number
    lists = list((lists or {}).items())
    receipts = [(receipt_id, receipt_id) for receipt_id in receipt_ids]
    final_balances = make_balances(balances)
    state = DatabaseState(lists, [(key, elements[-1]) for key, elements in lists], receipts, list(receipts),
                          final_balances, list(final_balances))
    return Round(1, 1, ACCOUNTS_PER_BRANCH, initial_balances=make_balances(), final_state=state,
                 transactions=transactions, **fields)


def make_balances(changes=None):
    return [(account, (changes or {}).get(account, 0)) for account in range(ACCOUNTS_PER_BRANCH)]


def get_violation_kinds(record):
    return {violation.kind for violation in find_violations(record)[0]}


T = make_transaction

# The expected violations, the final lists, and the transactions.
LIST_CASES = {
    "serial": (set(), {X: [1, 2]}, [T(append(X, 1)), T(read(X, [1]), append(X, 2), start=2, end=3)]),
    "write skew": (set(), {X: [1], Y: [2]}, [T(read(Y, []), append(X, 1)), T(read(X, []), append(Y, 2))]),
    "unknown and committed": (set(), {X: [1]}, [
        T(append(X, 1), outcome="unknown"), T(read(X, []), start=2, end=3), T(read(X, [1]), start=4, end=5)]),
    "unknown and aborted": (set(), {}, [T(append(X, 1), outcome="unknown")]),
    "savepoint": (set(), {X: [2]}, [
        T(append(X, 1, is_undone=True, reads=[(X, [1])]), read(X, []), append(X, 2), read_index(X, 2))]),
    "G0": ({"G0"}, {X: [1, 2], Y: [4, 3]}, [T(append(X, 1), append(Y, 3)), T(append(X, 2), append(Y, 4))]),
    "G0 in real time": ({"G0-realtime"}, {X: [2, 1]}, [T(append(X, 1)), T(append(X, 2), start=2, end=3)]),
    "G1a": ({"G1a"}, {}, [T(append(X, 1), outcome="refused"), T(read(X, [1]))]),
    "G1a of a commit that was not durable": ({"G1a"}, {}, [
        T(append(X, 1), outcome="unknown"), T(read(X, [1]), outcome="refused")]),
    "G1a of a savepoint": ({"G1a"}, {}, [T(append(X, 1, is_undone=True)), T(read(X, [1]))]),
    "G1a through the index": ({"G1a"}, {}, [T(append(X, 1), outcome="refused"), T(read_index(X, 1))]),
    "G1b": ({"G1b"}, {X: [1, 2]}, [T(append(X, 1), append(X, 2)), T(read(X, [1]))]),
    "G1c": ({"G1c"}, {X: [1], Y: [2]}, [T(append(X, 1), read(Y, [2])), T(append(Y, 2), read(X, [1]))]),
    "read before the commit was sent": ({"dirty-read"}, {X: [1]}, [
        T(append(X, 1), end=3, commit_request_time=2), T(read(X, [1]))]),
    "one statement sees half a commit": ({"G-single"}, {X: [1], Y: [2]}, [
        T(append(X, 1), append(Y, 2)), T(read(X, [], Y, [2]))]),
    "a later statement goes back": ({"G-single"}, {X: [1]}, [T(append(X, 1)), T(read(X, [1]), read(X, []))]),
    "stale read": ({"stale-read"}, {X: [1]}, [T(append(X, 1)), T(read(X, []), start=2, end=3)]),
    "stale index": ({"stale-read"}, {X: [1]}, [T(append(X, 1)), T(read_index(X, None), start=2, end=3)]),
    "a later client goes back": ({"G-single-realtime"}, {X: [1]}, [
        T(append(X, 1), outcome="unknown"), T(read(X, [1])), T(read(X, []), start=2, end=3)]),
    "own write is missing": ({"read-your-writes"}, {X: [1]}, [T(append(X, 1), read(X, []))]),
    "own write is not indexed": ({"read-your-writes"}, {X: [1]}, [T(append(X, 1), read_index(X, None))]),
    "own writes are reordered": ({"incompatible-order"}, {X: [2, 1]}, [T(append(X, 1), append(X, 2))]),
    "write under a locked row": ({"lost-update"}, {X: [1, 2]}, [
        T(append(X, 1)), T(append(X, 2, reads=[(X, [2])]))]),
    "diverged orders": ({"incompatible-order"}, {X: [1, 2]}, [
        T(append(X, 1)), T(append(X, 2)), T(read(X, [2, 1]))]),
    "applied twice": ({"duplicate-element"}, {X: [1, 1]}, [T(append(X, 1))]),
    "row returned twice": ({"duplicate-row"}, {X: [1]}, [T(append(X, 1)), T(read(X, [1], X, [1]))]),
    "unwritten element": ({"unwritten-element"}, {}, [T(read(X, [9]))]),
    "lost commit": ({"lost-commit"}, {}, [T(append(X, 1))]),
    "refused commit": ({"refused-commit-present", "G1a"}, {X: [1]}, [T(append(X, 1), outcome="refused")]),
    "partial commit": ({"partial-transaction"}, {X: [1]}, [T(append(X, 1), append(Y, 2), outcome="unknown")]),
}
# READ COMMITTED allows these.
SNAPSHOT_ISOLATION_CASES = {
    "read skew": ({"G-single"}, {X: [1], Y: [2]}, [
        T(append(X, 1), append(Y, 2)), T(read(X, []), read(Y, [2]))]),
    "read skew in an aborted transaction": ({"G-single"}, {X: [1], Y: [2]}, [
        T(append(X, 1), append(Y, 2)), T(read(X, []), read(Y, [2]), outcome="refused")]),
    "lost update": ({"lost-update"}, {X: [1, 2]}, [
        T(read(X, []), append(X, 1)), T(read(X, []), append(X, 2))]),
    "long fork": ({"G-nonadjacent"}, {X: [1], Y: [2]}, [
        T(append(X, 1)), T(append(Y, 2)), T(read(Y, []), read(X, [1])), T(read(X, []), read(Y, [2]))]),
}


@pytest.mark.parametrize("isolation", ["repeatable read", READ_COMMITTED])
@pytest.mark.parametrize("name", [*LIST_CASES, *SNAPSHOT_ISOLATION_CASES])
def test_list_history(name, isolation):
    expected, lists, transactions = (LIST_CASES | SNAPSHOT_ISOLATION_CASES)[name]
    for transaction in transactions:
        transaction.isolation = isolation
    if isolation == READ_COMMITTED and name in SNAPSHOT_ISOLATION_CASES:
        expected = set()
    assert get_violation_kinds(make_round(transactions, lists)) == expected


@pytest.mark.parametrize("levels, expected", [(("serializable", "serializable"), {"G2"}),
                                              (("serializable", "repeatable read"), set())])
def test_write_skew(levels, expected):
    transactions = [T(read(Y, []), append(X, 1), isolation=levels[0]),
                    T(read(X, []), append(Y, 2), isolation=levels[1])]
    assert get_violation_kinds(make_round(transactions, {X: [1], Y: [2]})) == expected


def test_read_only_anomaly():
    transactions = [T(read(Y, []), append(X, 1)), T(append(Y, 2)), T(read(X, []), read(Y, [2]))]
    for transaction in transactions:
        transaction.isolation = "serializable"
    assert get_violation_kinds(make_round(transactions, {X: [1], Y: [2]})) == {"G2"}


def make_transfer(outcome="acknowledged", **fields):
    return T(outcome=outcome, workload="transfer", has_receipt=True, balance_changes=[(0, -5), (1, 5)],
             **fields)


@pytest.mark.parametrize("outcome, receipt_ids, balances, expected", [
    ("acknowledged", [1], {0: -5, 1: 5}, set()),
    ("unknown", [1], {0: -5, 1: 5}, set()),
    ("unknown", [], {}, set()),
    ("acknowledged", [], {}, {"lost-commit", "wrong-balance"}),
    ("acknowledged", [1], {0: -5}, {"wrong-balance"}),
    ("unknown", [], {0: -5, 1: 5}, {"wrong-balance"}),
    ("refused", [1], {}, {"refused-commit-present"}),
    ("refused", [7], {}, {"unwritten-element"}),
])
def test_transfer(outcome, receipt_ids, balances, expected):
    assert get_violation_kinds(make_round([make_transfer(outcome)], {}, receipt_ids, balances)) == expected


@pytest.mark.parametrize("fields, expected", [
    ({"branch_readings": [make_balances(), make_balances()[::-1]], "bank_total": (20, 0)}, set()),
    ({"branch_readings": [make_balances({0: 1})]}, {"wrong-bank-total"}),
    ({"branch_readings": [make_balances()[1:]]}, {"wrong-bank-total"}),
    ({"branch_readings": [make_balances(), make_balances({0: 1, 1: -1})]}, {"index-mismatch"}),
    ({"bank_total": (20, 1)}, {"wrong-bank-total"}),
    ({"bank_total": (19, 0)}, {"wrong-bank-total"}),
    ({"corrupt_row_count": 1}, {"corrupt-row"}),
])
def test_audit(fields, expected):
    assert get_violation_kinds(make_round([T(workload="audit", **fields)])) == expected


@pytest.mark.parametrize("index_name", ["lists_index", "receipts_index", "balances_index"])
@pytest.mark.parametrize("change", [list.pop, lambda rows: rows.append(rows[0])])
def test_final_index_must_agree_with_its_table(index_name, change):
    record = make_round([T(append(X, 1), has_receipt=True)], {X: [1]}, [1])
    change(getattr(record.final_state, index_name))
    assert get_violation_kinds(record) == {"index-mismatch"}


def test_earlier_rounds_must_not_change():
    record = make_round([], initial_digests={"history_lists 1": "5 rows, hash 7"})
    assert get_violation_kinds(record) == {"changed-earlier-round"}


@pytest.mark.parametrize("name", ["xid", "sequence_value"])
def test_identifiers_must_not_repeat(name):
    assert get_violation_kinds(make_round([T(**{name: 7}), T(**{name: 7})])) == {"reused-identifier"}


@pytest.mark.parametrize("early_status, final_status, is_valid", [
    ("in progress", "aborted", True), ("aborted", "aborted", True), ("committed", "aborted", False),
    (None, "aborted", False), ("aborted", "committed", False), ("aborted", "in progress", False),
])
def test_xact_status(early_status, final_status, is_valid):
    record = make_round([make_transfer("unknown", xid=7), T(xact_status=(7, early_status))])
    record.final_state.xact_statuses = [(7, final_status)]
    assert get_violation_kinds(record) == (set() if is_valid else {"wrong-xact-status"})


def make_fault_round(impact, *transactions):
    """A fault lasts from 10 to 30. Writers commit every second outside it, and readers all the time."""
    background = [T(start=second, end=second + 0.1, has_receipt=impact == "none" or not 10 <= second < 30)
                  for second in range(40)]
    all_transactions = [*background, *transactions]
    receipt_ids = [number for number, transaction in enumerate(all_transactions, 1)
                   if transaction.has_receipt and transaction.outcome == "acknowledged"]
    fault = Fault("test", impact, start=10, injected=10, healing=30, end=31, sqlstate="08007")
    return make_round(all_transactions, {}, receipt_ids, end=40, faults=[fault])


CRASH_MESSAGE = "the database's compute process ended"


def make_failure(sqlstate, start, end, error="failed", **fields):
    return T(start=start, end=end, outcome="refused", error=error, sqlstate=sqlstate, has_receipt=True,
             **fields)


@pytest.mark.parametrize("impact, transaction, expected", [
    ("none", make_failure("40001", 15, 16), set()),
    ("none", make_failure("40001", 15, 16, workload="private"), {"unexpected-error"}),
    ("none", make_failure("40001", 15, 16, workload="read"), {"unexpected-error"}),
    ("none", make_failure("40001", 15, 16, isolation=READ_COMMITTED), {"unexpected-error"}),
    ("none", make_failure(None, 15, 16, is_disconnected=True), {"unexplained-error"}),
    ("none", make_failure("58000", 15, 26), {"unexplained-error"}),
    ("quorum-loss", make_failure("08007", 11, 21), set()),
    ("quorum-loss", make_failure("58000", 25, 25.1), set()),
    ("quorum-loss", T(start=9.9, end=10.1, has_receipt=True), set()),
    ("quorum-loss", T(start=11, end=12, has_receipt=True), {"commit-without-quorum"}),
    ("quorum-loss", make_failure("58000", 11, 12), {"unexplained-error"}),
    ("quorum-loss", make_failure("58000", 11, 21, is_disconnected=True), {"unexplained-error"}),
    ("quorum-loss", make_failure("08007", 11, 21, commit_request_time=None), {"unexpected-error"}),
    ("quorum-loss", make_failure("08007", 11, 26), {"late-error"}),
    ("quorum-loss", make_failure("58000", 24, 29), {"late-error"}),
    ("compute-crash", make_failure("57P02", 11, 12, workload="listen"), set()),
    ("compute-crash", make_failure("57P02", 11, 12), {"unexplained-error"}),
    ("compute-crash", make_failure("57P02", 11, 12, changes_session=True), set()),
    ("compute-crash", make_failure(None, 11, 12, changes_session=True), {"unexplained-error"}),
    ("compute-crash", make_failure("40001", 11, 12, CRASH_MESSAGE, isolation=READ_COMMITTED), set()),
    ("compute-crash", make_failure("40001", 35, 36, CRASH_MESSAGE), {"unexplained-error"}),
    ("compute-crash", make_failure("08007", 11, 12, CRASH_MESSAGE), set()),
    ("compute-crash", make_failure("08007", 11, 12, CRASH_MESSAGE, is_lone_commit=True),
     {"unexpected-error"}),
    ("compute-crash", make_failure("08007", 11, 12, CRASH_MESSAGE, is_lone_commit=True, workload="routine"),
     {"unexpected-error"}),
    ("compute-crash", make_failure("08007", 11, 12, CRASH_MESSAGE, commit_request_time=None), set()),
    ("compute-crash", make_failure("08007", 11, 12, CRASH_MESSAGE, commit_request_time=None,
                                   has_failed_in_block=True), {"unexpected-error"}),
    ("quorum-loss", make_failure("57P02", 11, 36, changes_session=True, is_disconnected=True), set()),
    ("quorum-loss", make_failure("57P02", 11, 21, changes_session=True, is_disconnected=True),
     {"unexplained-error"}),
    ("quorum-loss", make_failure("57P02", 11, 39, changes_session=True, is_disconnected=True),
     {"late-error"}),
    ("quorum-loss", make_failure("08007", 11, 24.4, changes_session=True), {"late-error"}),
    ("quorum-loss", make_failure("58000", 11, 29, changes_session=True), {"late-error"}),
    ("quorum-loss", make_failure("58000", 22, 29, changes_session=True), {"late-error"}),
    ("quorum-loss", T(start=11, end=30.5, has_receipt=True, changes_session=True), set()),
    ("quorum-loss", T(start=11, end=30.5, has_receipt=True), {"late-error"}),
    ("quorum-loss", T(start=24, end=30.5, has_receipt=True, changes_session=True), {"late-error"}),
    ("quorum-loss", T(start=11, end=90, has_receipt=True, changes_session=True), {"late-error"}),
    ("quorum-loss", make_failure("57P02", 26, 26.1, changes_session=True, is_disconnected=True),
     {"unexplained-error"}),
    ("quorum-loss", make_failure("57P02", 11, 21, is_disconnected=True), {"unexplained-error"}),
    ("compute-crash", make_failure("58000", 11, 12), {"unexplained-error"}),
    ("unavailability", make_failure(None, 11, 12), set()),
    ("unavailability", make_failure(None, 35, 36), {"unexplained-error"}),
    ("unavailability", make_failure("XX000", 11, 12), {"unexpected-error"}),
    ("unavailability", make_failure(None, 11, 56, is_timed_out=True), {"hang"}),
])
def test_errors_during_a_fault(impact, transaction, expected):
    assert get_violation_kinds(make_fault_round(impact, transaction)) == expected


def test_compute_crash_must_be_reported():
    record = make_fault_round("compute-crash")
    record.faults[0].sqlstate = None
    assert get_violation_kinds(record) == {"missing-error"}


def test_commits_must_go_on_during_a_tolerated_fault():
    record = make_fault_round("quorum-loss")
    record.faults[0].impact = "none"
    assert get_violation_kinds(record) == {"stalled-commits"}


def test_reads_must_go_on_without_a_quorum():
    record = make_fault_round("quorum-loss")
    record.transactions = [transaction for transaction in record.transactions if transaction.has_receipt]
    assert get_violation_kinds(record) == {"stalled-reads"}


def test_cluster_must_recover():
    record = make_fault_round("unavailability")
    record.faults[0].failure = "timeout"
    assert get_violation_kinds(record) == {"no-recovery"}
    assert get_violation_kinds(Round(1, 1, 0)) == {"no-recovery"}


def test_memory_must_be_within_the_cap():
    record = make_fault_round("none")
    record.size_samples = [SizeSample(1, 1, 0, memory_cap_bytes=100, memory_bytes=101)]
    assert get_violation_kinds(record) == {"memory-above-cap"}


@pytest.mark.parametrize("memory_mib, cores, is_restarted, expected", [
    (176, 2.1, False, set()),
    (177, 2, False, {"memory-above-cap"}),
    (100, 2.3, False, {"cpu-above-cap"}),
    (100, 2.3, True, set()),
])
def test_resources_at_8_units(memory_mib, cores, is_restarted, expected):
    samples = [ResourceSample(second, is_restarted and second > 3, 8, memory_mib << 20, 8 * second,
                              cores * second, cores * second) for second in range(8)]
    assert get_violation_kinds(make_round([], resource_samples=samples)) == expected


def make_reading(min_value, max_value, start=0, end=1, workload="counter", **fields):
    return T(start=start, end=end, workload=workload, counter_key=X,
             counter_reading=(end, min_value, max_value), **fields)


def make_increment(*arguments, **fields):
    return make_reading(*arguments, is_increment=True, has_receipt=True, **fields)


def make_sales(*counts):
    return [make_increment(count, count, workload="sale") for count in counts]


@pytest.mark.parametrize("final_value, transactions, expected", [
    (2, [make_increment(0, None), make_increment(1, 1), make_reading(2, None)], set()),
    (1, [make_increment(0, None), make_increment(0, None)], {"wrong-counter"}),
    (2, [make_increment(0, 0), make_increment(0, 0)], {"lost-update"}),
    (1, [make_increment(1, None)], {"lost-update"}),
    (0, [make_increment(0, None, outcome="unknown"), make_reading(1, None)], {"dirty-read"}),
    (1, [make_increment(0, None, start=2, end=3), make_reading(1, None)], {"dirty-read"}),
    (1, [make_increment(0, None), make_reading(0, 0, start=2, end=3)], {"stale-read"}),
    (TICKET_QUOTA, make_sales(*range(TICKET_QUOTA)), set()),
    (3, make_sales(0, 1, 1), {"oversell"}),
    (TICKET_QUOTA + 1, make_sales(*range(TICKET_QUOTA + 1)), {"oversell"}),
    (0, [make_reading(0, 0, workload="sale", error="failed", sqlstate="40001")], {"unexpected-error"}),
])
def test_counter(final_value, transactions, expected):
    receipt_ids = [number for number, transaction in enumerate(transactions, 1)
                   if transaction.has_receipt and transaction.outcome == "acknowledged"]
    record = make_round(transactions, {}, receipt_ids)
    record.final_state.counters = [(X, final_value)]
    assert get_violation_kinds(record) == expected


@pytest.mark.parametrize("commit_time, read_time, expected", [
    (9, 12, set()), (11, 12, {"undurable-read"}), (11, 31, set()),
])
@pytest.mark.parametrize("is_counter", [False, True])
def test_commit_without_a_quorum_must_not_be_seen(is_counter, commit_time, read_time, expected):
    """The commit is saved when the quorum returns, so the final state does not show the early read."""
    writer_times, reader_times = {"start": commit_time, "end": 30.5}, {"start": read_time, "end": read_time}
    if is_counter:
        transactions = [make_increment(0, None, **writer_times), make_reading(1, None, **reader_times)]
    else:
        transactions = [T(append(X, 1), **writer_times), T(read(X, [1]), **reader_times)]
    record = make_fault_round("quorum-loss", *transactions)
    record.commit_timeout_seconds = 30
    state = record.final_state
    if is_counter:
        state.counters = [(X, 1)]
    else:
        state.lists, state.lists_index = [(X, [1])], [(X, 1)]
    assert get_violation_kinds(record) == expected


@pytest.mark.parametrize("impact, failed_check, error_code, disconnect_count, expected", [
    ("none", "no transaction failed", "not_started", 0, set()),
    ("unavailability", "no connection closed", "57P02", 3, set()),
    ("none", None, "57P02", 0, {"onsale-error"}),
    ("none", None, "not_started", 1, {"onsale-error"}),
    ("unavailability", None, "40001", 0, {"onsale-error"}),
    ("unavailability", None, "crash_rollback", 0, set()),
    ("none", None, "crash_rollback", 0, {"onsale-error"}),
    *(("unavailability", name, "58000", 0, {"onsale-wrong"}) for name in sorted(REQUIRED_CHECKS)),
])
def test_onsale_report(impact, failed_check, error_code, disconnect_count, expected):
    record = make_fault_round(impact)
    names = {*REQUIRED_CHECKS, "no transaction failed", "no connection closed"}
    record.onsale_report = {
        "checks": [{"name": name, "passed": name != failed_check, "detail": ""} for name in names],
        "figures": {"errors": {error_code: {"count": 1}}, "disconnects": disconnect_count}}
    assert get_violation_kinds(record) == expected


@pytest.mark.parametrize("fields, expected", [
    ({"presence_readings": [True, True], "session_states": (("1", 1, 0), ("1", 1, 0))}, set()),
    ({"presence_readings": [True, False]}, {"non-repeatable-read"}),
    ({"session_states": (("1", 1, 0), ("1", 1, 1))}, {"failed-statement-effect"}),
    ({"workload": "temporary", "session_states": (("a", 0, 2), ("a", 0, 0))}, {"lost-session-state"}),
    ({"escrow_reading": (ESCROW_LIMIT, ESCROW_LIMIT)}, set()),
    ({"escrow_reading": (3, 2)}, {"wrong-counter"}),
    ({"escrow_reading": (ESCROW_LIMIT + 1, ESCROW_LIMIT + 1)}, {"oversell"}),
    ({"escrow_change": 1}, {"wrong-counter"}),
    ({"escrow_change": 1, "outcome": "refused"}, set()),
])
def test_caught_errors_and_declared_counter(fields, expected):
    assert get_violation_kinds(make_round([T(**fields)])) == expected


@pytest.mark.parametrize("sender_ids, fields, expected", [
    ([1, 2], {}, set()),
    ([1], {}, set()),
    ([2], {"listen_time": 1.5}, set()),
    ([2], {}, {"lost-notification"}),
    ([1], {"start": 10}, {"lost-notification"}),
    ([2, 1], {}, {"wrong-notification"}),
    ([1, 1], {}, {"wrong-notification"}),
    ([1, 2, 3], {}, {"wrong-notification"}),
    ([1, 2], {"invisible_receipt_ids": [2]}, {"stale-read"}),
    ([], {"notifications": [(0.5, 1)]}, {"undurable-read"}),
])
def test_notifications(sender_ids, fields, expected):
    senders = [T(workload="routine", has_receipt=True, start=start, end=start + 1, outcome=outcome)
               for start, outcome in [(1, "acknowledged"), (3, "acknowledged"), (3, "unknown")]]
    poll_fields = {"start": 5, "listen_time": 0, "notifications": [(5, number) for number in sender_ids]}
    poll = T(workload="listen", **poll_fields | fields)
    last_poll = T(workload="listen", listen_time=poll.listen_time, start=11)
    assert get_violation_kinds(make_round([*senders, poll, last_poll], receipt_ids=[1, 2])) == expected


@pytest.mark.parametrize("fields, expected", [
    ({"message_digests": ("a", "a")}, set()),
    ({"message_digests": ("a", "b")}, {"corrupt-message"}),
])
def test_replies(fields, expected):
    assert get_violation_kinds(make_round([T(**fields)])) == expected


def test_copies_must_agree():
    assert get_violation_kinds(make_round([], verify_error="1 page differs")) == {"copies-differ"}


def test_onsale_must_finish_its_checks():
    assert get_violation_kinds(make_round([], onsale_report={"failure": "timeout"})) == {"onsale-unchecked"}


@pytest.mark.parametrize("name", ["savepoint", "G1b", "stale index"])
def test_result_is_the_same_from_files(name, tmp_path):
    expected, lists, transactions = LIST_CASES[name]
    record = make_round(transactions, lists)
    with gzip.open(get_history_path(tmp_path, 0), "wt") as output:
        output.writelines(encode_record(transaction) + "\n" for transaction in transactions)
    record.transactions = []
    write_round(tmp_path, record)
    assert set(check_round(tmp_path).violation_counts) == expected
    assert (tmp_path / "violations.txt").exists() == bool(expected)


@pytest.mark.parametrize("time, lists, expected_kind", [
    (0.5, {}, None),
    (0.5, {X: [1]}, None),
    (2.5, {X: [1, 3], Y: [2, 3]}, None),
    (1.5, {X: [1]}, "restore-lost-commit"),
    (1.5, {X: [1, 3], Y: [2, 3]}, "restore-later-commit"),
    (2.5, {X: [1, 3], Y: [2]}, "restore-partial-transaction"),
    (0.5, {Y: [2]}, "restore-G-single"),
    (1.5, {X: [1, 4], Y: [2]}, "restore-refused-commit-present"),
])
def test_a_restore_must_be_the_prefix_of_its_moment(time, lists, expected_kind):
    transactions = [T(append(X, 1)), T(read(X, [1]), append(Y, 2)),
                    T(append(X, 3), append(Y, 3), start=2, end=3), T(append(X, 4), outcome="refused")]
    record = make_round(transactions, {X: [1, 3], Y: [2, 3]},
                        restores=[Restore(time, make_round([], lists).final_state)])
    kinds = get_violation_kinds(record)
    assert expected_kind in kinds if expected_kind else not kinds


@pytest.mark.parametrize("expected, fields", [
    (set(), dict(booking=(1, 7, 5, 9), has_receipt=True, booking_reading=(0, 7, [1]))),
    (set(), dict(booking=(1, 7, 4, 9), booking_refusal_time=2, booking_reading=(1, 7, []),
                 outcome="refused")),
    ({"double-booking"}, dict(booking=(1, 7, 4, 9), has_receipt=True)),
    ({"false-conflict"}, dict(booking=(1, 7, 5, 9), booking_refusal_time=2, outcome="refused")),
    ({"wrong-bookings"}, dict(booking=(1, 7, 5, 9))),
    ({"policy-bypass"}, dict(booking_reading=(1, 7, [1]))),
    ({"policy-bypass"}, dict(has_written_for_other_tenant=True)),
    ({"stale-read"}, dict(booking_reading=(0, 7, []))),
    ({"dirty-read"}, dict(booking_reading=(0, 7, [1, 9]))),
])
def test_bookings_must_obey_their_policy_and_constraint(expected, fields):
    transactions = [T(booking=(0, 7, 0, 5), has_receipt=True), T(start=2, end=3, **fields)]
    record = make_round(transactions, receipt_ids=[1, 2] if transactions[1].has_receipt else [1])
    record.final_state.bookings = [(each.id, *each.booking) for each in transactions if each.has_receipt]
    assert get_violation_kinds(record) == expected


@pytest.mark.parametrize("start, replaced_ids, restored_ids, expected_problem", [
    (0, {1}, {2}, None), (0, set(), {2}, "is lost"), (0, {1}, set(), "is lost"),
    (0, {1}, {1, 2}, "both databases"), (3, {1}, {2}, "began after")])
def test_a_restore_in_place_must_leave_two_consecutive_histories(
    start, replaced_ids, restored_ids, expected_problem
):
    commits = [Commit(1, start, 4, True), Commit(2, 1, 2, False)]
    problems = list(check_histories(commits, replaced_ids, restored_ids))
    assert [expected_problem in problem for problem in problems] == [True] * bool(expected_problem)
