"""A client that sends raw protocol messages on a socket that libpq has authenticated."""
import os
import socket
import struct

import psycopg

SYNC = b"S\0\0\0\4"
FLUSH = b"H\0\0\0\4"


def make_message(message_type, body=b""):
    return message_type + struct.pack("!i", len(body) + 4) + body


def make_string(text):
    return (text.encode() if isinstance(text, str) else text) + b"\0"


def make_query(text):
    return make_message(b"Q", make_string(text))


def make_parse(name, text, types=()):
    return make_message(
        b"P", make_string(name) + make_string(text) + struct.pack(f"!H{len(types)}I", len(types), *types)
    )


def make_bind(portal, statement, parameters=(), parameter_formats=(), result_formats=()):
    def pack_formats(formats):
        return struct.pack(f"!H{len(formats)}h", len(formats), *formats)

    values = b"".join(
        struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value
        for value in parameters
    )
    return make_message(
        b"B",
        make_string(portal)
        + make_string(statement)
        + pack_formats(parameter_formats)
        + struct.pack("!H", len(parameters))
        + values
        + pack_formats(result_formats),
    )


def make_describe(kind, name):
    return make_message(b"D", kind + make_string(name))


def make_close(kind, name):
    return make_message(b"C", kind + make_string(name))


def make_execute(portal, row_limit=0):
    return make_message(b"E", make_string(portal) + struct.pack("!i", row_limit))


def make_extended_query(text):
    return make_parse("", text) + make_bind("", "") + make_execute("")


def summarize_row_description(body):
    columns = []
    rest = body[2:]
    while rest:
        name, rest = rest.split(b"\0", 1)
        type_oid, format_code = struct.unpack("!6xI6xh", rest[:18])
        columns.append(f"{name.decode()}:{type_oid}" + ":binary" * format_code)
        rest = rest[18:]
    return ",".join(columns)


def summarize_data_row(body):
    values = []
    offset = 2
    while offset < len(body):
        (length,) = struct.unpack_from("!i", body, offset)
        value = body[offset + 4:offset + 4 + max(length, 0)]
        values.append("NULL" if length < 0 else value.hex() if b"\0" in value else value.decode())
        offset += 4 + len(value)
    return "|".join(values)


def summarize_message(message_type, body):
    """Returns a word such as "2", "D(1|a)", "C(SELECT 1)", "E(42601@8)" or "Z(I)"."""
    if message_type in "EN":
        fields = {field[:1].decode(): field[1:].decode() for field in body.split(b"\0") if field}
        detail = fields["C"] + ("@" + fields["P"] if "P" in fields else "")
    elif message_type == "T":
        detail = summarize_row_description(body)
    elif message_type == "t":
        detail = ",".join(str(type_oid) for (type_oid,) in struct.iter_unpack("!I", body[2:]))
    elif message_type == "D":
        detail = summarize_data_row(body)
    elif message_type in "CZSd":
        detail = body.rstrip(b"\0\n").replace(b"\0", b"=").decode()
    else:
        return message_type
    return f"{message_type}({detail})"


class WireClient:
    def __init__(self, url):
        self.connection = psycopg.connect(url, sslmode="disable")
        self.process_id = self.connection.info.backend_pid
        self.socket = socket.socket(fileno=os.dup(self.connection.fileno()))
        self.socket.settimeout(60)
        self.reader = self.socket.makefile("rb")

    def close(self):
        self.reader.close()
        self.socket.close()
        self.connection.close()

    def send(self, data):
        self.socket.sendall(data)

    def read_messages(self, last_type, count):
        """Yields (type, body) up to the count-th message of last_type. A closed connection yields "EOF"."""
        while count > 0:
            try:
                header = self.reader.read(5)
            except ConnectionResetError:
                header = b""
            if len(header) < 5:
                yield "EOF", b""
                return
            yield chr(header[0]), self.reader.read(int.from_bytes(header[1:], "big") - 4)
            count -= chr(header[0]) == last_type

    def receive(self, last_type="Z", count=1):
        return " ".join(summarize_message(*message) for message in self.read_messages(last_type, count))

    def skip_to_ready(self, count=1):
        """Returns False if the connection has closed."""
        return all(message_type != "EOF" for message_type, _ in self.read_messages("Z", count))

    def exchange(self, data, last_type="Z", count=1):
        self.send(data)
        return self.receive(last_type, count)
