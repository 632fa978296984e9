"""Appends a request's header `Test-Label` to a file, for each metadata operation that it causes."""

import os
import sys
from contextvars import ContextVar

if "resource_tracker" not in " ".join(sys.orig_argv):
    from aiohttp import web

    from layerfair.storage.large_values import LargeValueStore

    label = ContextVar("label", default=None)
    original_handle = web.Application._handle

    async def handle_request(application, request):
        label.set(request.headers.get("Test-Label"))
        return await original_handle(application, request)

    def count_calls(method):
        async def call_method(*arguments):
            if label.get():
                with open(os.environ["LAYERFAIR_TEST_OPERATIONS"], "a") as file:
                    file.write(f"{label.get()}\n")
            return await method(*arguments)

        return call_method

    web.Application._handle = handle_request
    LargeValueStore.read = count_calls(LargeValueStore.read)
    LargeValueStore.commit = count_calls(LargeValueStore.commit)
