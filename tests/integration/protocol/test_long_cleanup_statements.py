"""A statement that cannot fail in PostgreSQL is not canceled before all of it has arrived."""

import contextlib
import time

from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

CLAIMS = "x" * 9000


def test_long_set_takes_effect_although_it_is_canceled_between_its_parts(database_url):
    cases = [  # The earlier request, the long one, and whether that sets the session.
        ("SELECT", make_query(f"SET app.claims = '{CLAIMS}'"), True),
        ("BEGIN", make_query(f"SAVEPOINT s; SET LOCAL app.claims = '{CLAIMS}'"), True),
        ("SELECT", make_query(f"SELECT set_config('app.claims', '{CLAIMS}', false)"), True),
        ("SELECT", make_parse("", "SELECT set_config('app.claims', $1, false)")
         + make_bind("", "", [CLAIMS.encode()]) + make_execute("") + SYNC, True),
        ("SELECT", make_query(f"; /* {'-' * 2000} */ SET app.claims = '{CLAIMS}'"), True),
        ("SELECT", make_query(f"SET app.claims = 1; SELECT '{CLAIMS}'"), False)]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in cases * 5]
        for client, (text, _, _) in zip(clients, cases * 5):
            client.exchange(make_query(text))
        for start, end in (0, 3), (3, 300), (300, 400), (400, 500):
            for client, (_, request, _) in zip(clients, cases * 5):
                client.send(request[start:end])
                client.connection.cancel()
            time.sleep(0.2)
        ordinary_replies = []
        for client, (_, request, is_cleanup) in zip(clients, cases * 5):
            replies = client.exchange(request[500:])
            if is_cleanup:
                assert "E(57P02)" in replies or CLAIMS in client.exchange(make_query("SHOW app.claims"))
            else:
                ordinary_replies.append(replies)
        assert "E(57014) Z(I)" in ordinary_replies  # So the cancel requests have met incomplete messages.
