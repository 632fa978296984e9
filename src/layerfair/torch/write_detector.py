"""Detect any write to a parameter between two optimizer steps. See journal/gradient-recorder.md."""

import torch

from layerfair.torch.checksums import Checksum, bind_checksum, get_layout


class ChecksumDetector:
    """Create it before the first step, and call `end_step` after each that has begun."""

    def __init__(self, parameter: torch.Tensor) -> None:
        self._parameter, self._device = parameter, parameter.device
        self._layout: tuple[object, ...] = ()
        self.is_modified: bool | torch.Tensor = False
        self.first_checksum = self._compute_checksum()
        self.last_checksum: Checksum | None = None

    def begin_step(self) -> None:
        if self.last_checksum is not None:
            # Not in place, because the flag may have been created in inference mode.
            self.is_modified = self.is_modified | (self._compute_checksum() != self.last_checksum)

    def end_step(self) -> None:
        self.last_checksum = self._compute_checksum()

    def _compute_checksum(self) -> Checksum:
        if (layout := get_layout(self._parameter)) != self._layout:
            self._layout, self._checksum = layout, bind_checksum(self._parameter, self._device)
        return self._checksum()
