"""JDBC's CallableStatement binds a NULL of type void for each output of a routine."""

import pytest

VOID_OID, INTEGER_OID = 2278, 23


@pytest.mark.parametrize(
    "text, types",
    [
        ("SELECT * FROM double_price($1, $2) AS result", [VOID_OID, INTEGER_OID]),
        ("SELECT * FROM list_prices($1, $2, $3) AS result", [INTEGER_OID, VOID_OID, VOID_OID]),
        ("SELECT * FROM generate_series($1, 8, $2 * 2) AS result", [VOID_OID, INTEGER_OID]),
        ("SELECT 2 * abs($1, $2)", [VOID_OID, INTEGER_OID]),
        ("CALL get_price($1, $2)", [INTEGER_OID, VOID_OID]),
    ],
)
def test_void_parameter_is_no_argument(connection, text, types):
    connection.execute("""CREATE FUNCTION double_price(price int) RETURNS int RETURN price * 2;
        CREATE FUNCTION list_prices(price int, OUT high int, OUT low int) RETURNS SETOF record
          LANGUAGE sql AS 'SELECT price * 2, price';
        CREATE PROCEDURE get_price(price int, OUT result int)
          LANGUAGE plpgsql AS 'BEGIN result := price * 2; END'""")
    values = [None if each == VOID_OID else b"4" for each in types]
    for _ in range(2):
        result = connection.pgconn.exec_params(text.encode(), values, types)
        assert (result.error_message, result.ntuples) == (b"", 1)
        assert result.get_value(0, 0) == b"8"
