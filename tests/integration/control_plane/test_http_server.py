"""The servers follow HTTP/1.1 for requests that monitors and ordinary clients send."""

import socket


def test_head_a_query_and_an_expectation_are_answered_as_specified(cluster):
    controller = cluster.get_node("controller-1")

    def connect(address):
        host, port = address.split(":")
        return socket.create_connection((host, int(port)), timeout=20)

    with connect(controller["metrics_address"]) as connection:
        connection.sendall(b"HEAD /health?probe=1 HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
        reply = connection.makefile("rb").read()
        assert reply.startswith(b"HTTP/1.1 200 ") and reply.endswith(b"\r\n\r\n")
    with connect(controller["address"]) as connection:
        connection.sendall(b"POST /v1/databases HTTP/1.1\r\nHost: x\r\nConnection: close\r\n"
                           b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
        replies = connection.makefile("rb")
        assert replies.readline() == b"HTTP/1.1 100 Continue\r\n"
        connection.sendall(b"{}")
        assert replies.read().startswith(b"\r\nHTTP/1.1 401 ")
