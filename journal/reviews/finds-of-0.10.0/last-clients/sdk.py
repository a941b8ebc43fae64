"""Importing this runs the script again under the Python beside RINGSERVE, with its SDKs."""

import os
import shutil
import sys
import warnings
from pathlib import Path

try:
    import anthropic  # noqa: F401
    import openai
    from ringserve.client.transport import AsyncTransport, Transport
except ImportError as error:
    python = Path(shutil.which(os.environ.get("RINGSERVE", "ringserve")) or ".").with_name("python")
    if os.environ.get("SDK_AGAIN") or not python.exists():
        print(f"harness failed: {error}")
        sys.exit(2)
    os.execve(python, [str(python), *sys.argv], os.environ | {"SDK_AGAIN": "1"})


warnings.simplefilter("ignore", DeprecationWarning)


def client(addresses, key="none", **options):
    """OpenAI's client with the shipped transport, as the manual writes it."""
    transport = Transport([f"http://{address}" for address in addresses])
    http = openai.DefaultHttpxClient(transport=transport, trust_env=False)
    return openai.OpenAI(base_url="http://127.0.0.1/v1", api_key=key, http_client=http, **options)


def stock(address, key="none", **options):
    http = openai.DefaultHttpxClient(trust_env=False)
    return openai.OpenAI(base_url=f"http://{address}/v1", api_key=key, http_client=http, **options)


def async_client(addresses, shipped=True, **options):
    more = (
        {"transport": AsyncTransport([f"http://{address}" for address in addresses])}
        if shipped
        else {}
    )
    http = openai.DefaultAsyncHttpxClient(trust_env=False, **more)
    return openai.AsyncOpenAI(
        base_url=f"http://{addresses[0]}/v1", api_key="none", http_client=http, **options
    )
