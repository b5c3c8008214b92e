"""A TCP proxy that delays both directions, for kernels without netem.

Usage: delay_proxy.py HOST LISTEN_PORT TARGET_PORT DELAY_MS
"""

import asyncio
import contextlib
import sys


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            await asyncio.sleep(delay_s)
            writer.write(data)
            await writer.drain()


async def run_proxy(host: str, listen_port: int, target_port: int, delay_ms: int) -> None:
    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(host, target_port)
            await asyncio.gather(
                forward_bytes(reader, target_writer, delay_ms / 1000),
                forward_bytes(target_reader, writer, delay_ms / 1000),
            )

    await (await asyncio.start_server(handle_client, host, listen_port)).serve_forever()


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    asyncio.run(run_proxy(sys.argv[1], *map(int, sys.argv[2:])))
