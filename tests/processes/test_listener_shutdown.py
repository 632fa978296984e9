"""A request that ends just as its listener stops leaves no error in the server's log."""

import asyncio
import time

from aiohttp import ClientSession, web

from layerfair.processes.startup import _is_worth_logging


async def test_handler_that_ends_with_the_shutdown_timeout_logs_no_error(caplog):
    requests, may_respond = asyncio.Queue(), asyncio.Event()

    async def send_response(request):
        requests.put_nowait(request)
        await may_respond.wait()
        return web.Response()

    await (runner := web.ServerRunner(web.Server(send_response))).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    async with ClientSession() as session:
        response = asyncio.ensure_future(session.get(f"http://127.0.0.1:{runner.addresses[0][1]}/"))
        shutdown = asyncio.create_task((await requests.get()).protocol.shutdown(0.5))
        await asyncio.sleep(0)
        time.sleep(0.6)  # The timeout and the handler's end then fall in one iteration of the loop.
        asyncio.get_running_loop().call_soon(may_respond.set)
        await asyncio.gather(shutdown, response, return_exceptions=True)
    await runner.cleanup()
    assert not list(filter(_is_worth_logging, caplog.records))
