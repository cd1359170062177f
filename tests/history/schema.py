"""The workload's tables, and the reading of their state between rounds."""

from typing import Any

import psycopg

from history.records import ACCOUNTS_PER_BRANCH, ESCROW_LIMIT, DatabaseState
from history.session import Session
from support.cluster import wait_until

# Round n uses the keys and transaction ids from n * ROUND_STRIDE.
ROUND_STRIDE = 10**10
RETAINED_ROUND_COUNT = 4
FIRST_EVENT_KEY = ROUND_STRIDE // 2
LOCK_ROW_COUNT = 8
ITEM_COUNT = 3
CHANNEL_NAME = "history_channel"
ROLE_NAME = "history_role"
BULK_ROW_COUNT = 40_000

# Accounts take 1 KB each. The padding of a list changes its length with every append, and every 64th list
# is larger than a page.
ACCOUNT_PADDING = "repeat(md5(id::text), 30)"
BULK_PADDING = "repeat(md5((id + salt)::text), 30)"


def make_list_padding(key: str, element: str) -> str:
    return (f"repeat(md5(({element})::text), "
            f"(case when ({key}) & 63 = 0 then 300 else 1 end + (({element}) >> 4 & 15))::int)")


INDEX_DEFINITIONS = {
    "history_lists_index": "create index history_lists_index on history_lists (indexed_key, last_element)",
    "history_accounts_index": "create index history_accounts_index on history_accounts (branch, balance)",
}
TABLES = f"""
    drop table if exists history_lists, history_accounts, history_receipts, history_probes,
                         history_counters, history_tickets, history_locks, history_table_lock,
                         history_items, history_children, history_escrow, history_shares,
                         history_declared_counters, history_messages, history_bulk, history_bookings;
    drop role if exists {ROLE_NAME};
    create table history_lists (key bigint primary key, indexed_key bigint not null,
                                elements bigint[] not null, last_element bigint not null, padding text);
    create table history_accounts (id int primary key, branch int not null, balance bigint not null,
                                   padding text);
    create table history_receipts (id bigint primary key, indexed_id bigint not null,
                                   sequence_value bigserial);
    create unique index history_receipts_index on history_receipts (indexed_id, sequence_value);
    create table history_counters (key bigint primary key, value bigint not null, is_allowed bool,
                                   check (is_allowed));
    create table history_tickets (event bigint, id bigint, primary key (event, id));
    create table history_locks (id int primary key);
    insert into history_locks select generate_series(0, {LOCK_ROW_COUNT - 1});
    create table history_table_lock (id int);
    create table history_items (key int primary key, code int unique, version bigint not null);
    insert into history_items values (0, 0, 0);
    create table history_children (item int references history_items);
    create sequence history_numbers owned by history_items.key;
    create table history_escrow (key int primary key, value int check (value between 0 and {ESCROW_LIMIT}));
    alter table history_escrow alter value set (counter = true);
    insert into history_escrow values (1, 0);
    create table history_shares (client int primary key, amount int not null);
    create table history_declared_counters (key bigint primary key, value bigint not null);
    alter table history_declared_counters alter value set (counter = true);
    create table history_messages (id bigint primary key);
    create role {ROLE_NAME};
    grant select, insert on history_receipts to {ROLE_NAME};
    grant usage on sequence history_receipts_sequence_value_seq to {ROLE_NAME};
    create table history_bulk (id int primary key, salt int not null, padding text);
    create table history_probes (id int primary key, probe_count bigint not null);
    insert into history_probes values (1, 0)
"""
BOOKINGS_TABLE = f"""
    create extension if not exists btree_gist;
    create table history_bookings (id bigint primary key, tenant int not null, hall bigint not null,
                                   during int4range not null,
                                   exclude using gist (hall with =, during with &&));
    alter table history_bookings enable row level security;
    create policy own_bookings on history_bookings using (tenant = current_setting('history.tenant')::int);
    grant select, insert on history_bookings to {ROLE_NAME}
"""
# history_append overwrites a list with what it has read plus one element. An exception undoes its first
# attempt, with that attempt's receipt and notification. Nobody else has the id of that receipt.
ROUTINES = f"""
    create or replace function history_announce() returns trigger language plpgsql as $$
    begin
      insert into history_receipts (id, indexed_id) values (new.id, new.id);
      perform pg_notify('{CHANNEL_NAME}', new.id::text);
      return null;
    end $$;
    create trigger history_announce after insert on history_messages
      for each row execute function history_announce();
    create or replace function history_write(receipt_id bigint, list_key bigint, prefix bigint[],
                                             element bigint) returns void language sql as $$
      insert into history_messages values (receipt_id);
      insert into history_lists
        values (list_key, list_key, prefix || element, element, {make_list_padding("list_key", "element")})
        on conflict (key) do update
        set elements = excluded.elements, last_element = excluded.last_element, padding = excluded.padding
    $$;
    create or replace function history_append(receipt_id bigint, list_key bigint, undone_element bigint,
                                              element bigint) returns bigint[] language plpgsql as $$
    declare
      prefix bigint[] := coalesce((select elements from history_lists where key = list_key), '{{}}');
    begin
      begin
        perform history_write(receipt_id + {ROUND_STRIDE // 2}, list_key, prefix, undone_element);
        raise 'undo the first attempt';
      exception when raise_exception then
        null;
      end;
      perform history_write(receipt_id, list_key, prefix, element);
      return prefix;
    end $$
"""


def get_application_name(round_number: int) -> str:
    return f"history-round-{round_number}"


def create_tables(session: Session, account_count: int, has_bookings: bool) -> None:
    """Account `id` is in branch `id % branch_count`, so each account of a branch is on another page."""
    session.execute("; ".join([TABLES, ROUTINES, *INDEX_DEFINITIONS.values()]))
    if has_bookings:
        session.execute(BOOKINGS_TABLE)
    for table in ("history_escrow", "history_declared_counters"):
        _require_in_plan(session, f"update {table} set value = value + 1 where key = 1 and value < 9",
                         "Row Lock: INCREMENT")
    branch_count = account_count // ACCOUNTS_PER_BRANCH
    for first_id in range(0, account_count, 10_000):
        last_id = min(first_id + 10_000, account_count) - 1
        session.execute(f"insert into history_accounts select id, id % {branch_count}, 0, {ACCOUNT_PADDING} "
                        f"from generate_series({first_id}, {last_id}) id")


def commit_probe(session: Session) -> None:
    session.execute("update history_probes set probe_count = probe_count + 1")


def load_bulk_rows(session: Session, salt: int) -> None:
    """Replaces 40 MB in one transaction. `salt` tells its pages from those of an earlier load."""
    session.execute(f"truncate history_bulk; insert into history_bulk select id, salt, {BULK_PADDING} "
                    f"from (select id, {salt} as salt from generate_series(1, {BULK_ROW_COUNT}) id) source")


def prepare_round(session: Session, round_number: int) -> None:
    """Keeps the lists and receipts of RETAINED_ROUND_COUNT rounds before `round_number`."""
    session.execute("delete from history_counters; delete from history_tickets; "
                    "update history_escrow set value = 0; delete from history_shares; "
                    "delete from history_declared_counters; delete from history_messages; "
                    f"insert into history_declared_counters values ({round_number * ROUND_STRIDE + 1}, 0); "
                    f"insert into history_counters values ({round_number * ROUND_STRIDE}, 0, null)")
    end = (round_number - RETAINED_ROUND_COUNT) * ROUND_STRIDE
    session.execute(f"delete from history_lists where key < {end}")
    session.execute(f"delete from history_receipts where id < {end}")


def _require_in_plan(session: Session, query: str, expected_text: str) -> None:
    plan = str(session.execute(f"explain {query}"))
    if expected_text not in plan:
        raise RuntimeError(f"the plan of '{query}' does not use {expected_text}: {plan}")


def _read_index(session: Session, query: str, index_name: str) -> list[Any]:
    _require_in_plan(session, query, index_name)
    return session.execute(query)


def _terminate_clients(session: Session, round_number: int) -> None:
    """Otherwise a request that timed out could still arrive, and commit after the state was read."""
    query = ("select pg_terminate_backend(pid) from pg_stat_activity "
             f"where application_name = '{get_application_name(round_number)}'")
    wait_until(lambda: not session.execute(query), 60, f"the sessions of round {round_number} have ended")


def read_state(session: Session, round_number: int, xids: list[int]) -> DatabaseState:
    _terminate_clients(session, round_number)
    commit_probe(session)  # There is one log, so every earlier commit is settled now.
    in_round = f"between {round_number * ROUND_STRIDE} and {(round_number + 1) * ROUND_STRIDE - 1}"
    state = DatabaseState()
    session.execute("begin isolation level repeatable read")
    state.lists = session.execute(f"select key, elements from history_lists where key {in_round}")
    state.lists_index = _read_index(
        session, f"select indexed_key, last_element from history_lists where indexed_key {in_round} "
        "order by indexed_key", "history_lists_index")
    state.receipts = session.execute(f"select id, sequence_value from history_receipts where id {in_round}")
    state.receipts_index = _read_index(
        session, f"select indexed_id, sequence_value from history_receipts where indexed_id {in_round} "
        "order by indexed_id", "history_receipts_index")
    state.balances = session.execute("select id, balance from history_accounts where length(padding) > 0")
    state.balances_index = _read_index(
        session, "select id, balance from history_accounts where branch >= 0 order by branch, balance",
        "history_accounts_index")
    state.counters = session.execute("select key, value from history_counters union all "
                                     "select key, value from history_declared_counters union all "
                                     "select event, count(*) from history_tickets group by event")
    [(state.escrow_value,)] = session.execute("select value from history_escrow")
    if session.execute("select 1 from pg_class where relname = 'history_bookings'"):
        state.bookings = session.execute("select id, tenant, hall, lower(during), upper(during) "
                                         f"from history_bookings where id {in_round}")
    load_sizes = [count for count, in session.execute("select count(*) from history_bulk group by salt")]
    if load_sizes not in ([], [BULK_ROW_COUNT]):
        state.corrupt_row_count += sum(load_sizes)
    for table, padding in (("history_accounts", ACCOUNT_PADDING), ("history_bulk", BULK_PADDING),
                           ("history_lists", make_list_padding("key", "last_element"))):
        query = f"select count(*) from {table} where padding is distinct from {padding}"
        state.corrupt_row_count += session.execute(query)[0][0]
    for table, key, value in (("history_lists", "key", "elements"),
                              ("history_receipts", "id", "sequence_value")):
        query = (f"select {key} / {ROUND_STRIDE}, count(*), sum(hashtext({key}::text || {value}::text)) "
                 f"from {table} group by 1")
        for number, row_count, hash_sum in session.execute(query):
            if number > round_number - RETAINED_ROUND_COUNT - 1:
                state.digests[f"{table} {number}"] = f"{row_count} rows, hash {hash_sum}"
    session.execute("commit")
    try:
        state.xact_statuses = session.execute(
            "select xid, pg_xact_status(xid::text::xid8) from unnest(%s::bigint[]) xid", [xids])
    except psycopg.DataError as error:  # The database considers one of the xids not yet issued.
        state.xact_statuses = [(max(xids), str(error))]
    return state
