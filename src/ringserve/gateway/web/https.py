"""HTTPS with a certificate that is read again when its files change."""

import logging
import ssl
from pathlib import Path

from ringserve.system.errors import RingserveError
from ringserve.system.files import LOOK_S, Watch, keep_reading, stamp

log = logging.getLogger(__name__)


def server_context(certificate: Path, key: Path | None = None) -> ssl.SSLContext:
    """Each handshake uses the newest pair of files that was whole. Open connections carry on."""
    current = _Certificate(certificate, key)
    context = current.context
    keep_reading(current.refresh, LOOK_S)
    context.sni_callback = current.offer  # OpenSSL also calls it for a client that sends no name.
    return context


class _Certificate:
    """The last pair of files that was whole."""

    def __init__(self, certificate: Path, key: Path | None) -> None:
        self._certificate = certificate
        self._key = key
        self._watch = Watch(self._stamps(), "certificate")
        self.context = self._read()

    def offer(self, connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        connection.context = self.context

    def refresh(self) -> None:
        found = self._stamps()

        def take() -> None:
            context = self._read()
            if self._stamps() != found:
                raise RingserveError(f"{self._certificate} is still being saved")
            self.context = context
            log.info("using the new certificate in %s", self._certificate)

        self._watch.look(found, take)

    def _stamps(self) -> object:
        try:
            return stamp(self._certificate), stamp(self._key or self._certificate)
        except OSError:
            return None

    def _read(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            # With no password, OpenSSL would ask the terminal for an encrypted key's.
            context.load_cert_chain(self._certificate, self._key, password="")
        except OSError as error:
            files = f"{self._certificate} and {self._key}" if self._key else self._certificate
            raise RingserveError(
                f"{files} must hold an unencrypted key and its certificates, in PEM: {error}"
            ) from error
        return context
