"""The file of a member's latest local tensors, which changes together with the saved update.

A training's local tensors are staged first. Saving the update then commits both.
"""

import sys
from pathlib import Path

from layerfair._support.files import delete_file, sync_path

LOCAL_FILE_NAME = "local.safetensors"
STAGED_FILE_NAME = "local-trained.safetensors"


def commit_staged_tensors(state_directory: Path) -> None:
    if (staged_path := state_directory / STAGED_FILE_NAME).exists():
        path = staged_path.replace(state_directory / LOCAL_FILE_NAME)
        sync_path(path if sys.platform == "win32" else state_directory)


def delete_staged_tensors(state_directory: Path) -> None:
    delete_file(state_directory / STAGED_FILE_NAME)
