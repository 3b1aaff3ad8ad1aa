"""A TCP proxy that records what crosses each of its connections."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from mesh import Site


@dataclass
class ProxiedConnection:
    uploaded: bytearray = field(default_factory=bytearray)
    downloaded: bytearray = field(default_factory=bytearray)
    is_open: bool = True


class CountingProxy:
    def __init__(self, site: Site, target: tuple[str, int]) -> None:
        self.site, self.target = site, target
        self.connections: list[ProxiedConnection] = []
        self.listener = site.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):  # Closing the site closes the sockets.
            while True:
                client = self.site.enter_context(self.listener.accept()[0])
                server = self.site.enter_context(socket.create_connection(self.target))
                connection = ProxiedConnection()
                self.connections.append(connection)
                for arguments in [
                    (connection, client, server, connection.uploaded, socket.socket.sendall),
                    (connection, server, client, connection.downloaded, self.send_downstream),
                ]:
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    def send_downstream(self, client: socket.socket, data: bytes) -> None:
        client.sendall(data)


def forward_bytes(
    connection: ProxiedConnection,
    source: socket.socket,
    sink: socket.socket,
    log: bytearray,
    send_bytes: Callable[[socket.socket, bytes], None],
) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            log += data
            send_bytes(sink, data)
        sink.shutdown(socket.SHUT_WR)
    connection.is_open = False
