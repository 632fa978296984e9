"""Encrypt files to public keys and decrypt them, as streams in the age format."""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pyrage

from layerfair._support.files import create_directory, sync_descriptor, sync_path
from layerfair.errors import ConfigurationError

Write = Callable[[bytes | memoryview], object]
_PRIVATE_KEY_MARKERS = ("AGE-SECRET-KEY-", "PRIVATE KEY")


class _CheckedWriter:
    """pyrage 1.4 ignores an error in its last write, which would leave a truncated file."""

    def __init__(self, write: Write) -> None:
        self._write = write
        self._error: OSError | None = None

    def write(self, content: bytes) -> int:
        try:
            self._write(content)
        except OSError as error:
            self._error = error
            raise
        return len(content)

    def flush(self) -> None:
        pass

    def __enter__(self) -> "_CheckedWriter":
        return self

    def __exit__(self, *exception_info: object) -> None:
        if self._error:
            raise self._error


def _read_key_lines(path: Path) -> list[str]:
    try:
        lines = map(str.strip, path.expanduser().read_text(encoding="utf-8-sig").splitlines())
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read the key file: {error}") from None
    return [line for line in lines if line and not line.startswith("#")]


def _parse_recipient(text: str) -> Any:
    if any(marker in text.upper() for marker in _PRIVATE_KEY_MARKERS):
        raise ConfigurationError("a recipient is a private key; pass its public key instead")
    module = pyrage.ssh if text.startswith("ssh-") else pyrage.x25519
    try:
        return module.Recipient.from_str(text)
    except pyrage.RecipientError as error:
        raise ConfigurationError(
            f"recipient {text!r:.100} is not an age or SSH public key, or a file of them: {error}"
        ) from None


def load_recipients(arguments: Sequence[str]) -> list[str]:
    """Return the valid public keys. Each argument is one, or a file with one on each line."""
    keys = []
    for argument in arguments:
        lines = _read_key_lines(Path(argument)) if os.path.isfile(argument) else [argument.strip()]
        if not lines:
            raise ConfigurationError(f"{argument} has no public key")
        keys += lines
    list(map(_parse_recipient, keys))
    return sorted(set(keys))


def load_identities(path: Path) -> list[Any]:
    """Return the private keys of an age identity file, or that of an SSH key file."""
    lines = _read_key_lines(path)
    with suppress(pyrage.IdentityError):
        if lines and lines[0].startswith("-----BEGIN"):
            return [pyrage.ssh.Identity.from_buffer("\n".join([*lines, ""]).encode())]
        if lines:
            return list(map(pyrage.x25519.Identity.from_str, lines))
    raise ConfigurationError(f"{path} is not an age or SSH private key without a passphrase")


def generate_identity(path: Path) -> str:
    """Write a new private key as `age-keygen` does, and return its public key."""
    identity = pyrage.x25519.Identity.generate()
    create_directory(path.parent)
    try:
        path.touch(0o600, exist_ok=False)
    except FileExistsError:
        raise ConfigurationError(f"{path} exists, and backups may need that key") from None
    path.write_text(f"# public key: {identity.to_public()}\n{identity}\n")
    sync_path(path)
    sync_path(path.parent)
    return str(identity.to_public())


def encrypt_bytes(content: bytes, recipients: Sequence[str]) -> bytes:
    return bytes(pyrage.encrypt(content, list(map(_parse_recipient, recipients))))


@contextmanager
def open_encrypted_file(path: Path, recipients: Sequence[str]) -> Iterator[Write]:
    """Yield a function that takes the plaintext, which reaches no disk. The file is synced."""
    keys = list(map(_parse_recipient, recipients))
    read_descriptor, write_descriptor = os.pipe()

    def encrypt_pipe() -> None:
        with open(read_descriptor, "rb") as source, path.open("wb") as file:
            with _CheckedWriter(file.write) as writer:
                pyrage.encrypt_io(source, writer, keys)
            file.flush()
            sync_descriptor(file.fileno())

    with ThreadPoolExecutor(1) as executor:
        encryption = executor.submit(encrypt_pipe)
        try:
            with open(write_descriptor, "wb") as pipe:
                yield pipe.write
        except BrokenPipeError:
            encryption.result()  # Raises the cause, such as a full disk.
            raise
        encryption.result()


def decrypt_file(path: Path, identities: Sequence[Any], write: Write) -> None:
    with path.open("rb") as source, _CheckedWriter(write) as writer:
        try:
            pyrage.decrypt_io(source, writer, list(identities))
        except (pyrage.DecryptError, OSError) as error:
            raise ConfigurationError(
                f"cannot decrypt {path}, so the identity is of another recipient or the file is "
                f"damaged: {error}"
            ) from None
