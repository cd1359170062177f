"""Checks a compute's memory and CPU time against the sizes that it reported."""

from collections.abc import Iterator

from history.records import ResourceSample, Violation

CPU_WINDOW_SECONDS = 5
MAX_CPU_FRACTION = 1.1
UNITS_PER_CORE = 4


def get_memory_cap_bytes(units: int) -> int:
    """The formula of docs/resizing.md."""
    return (max(32, 16 * units) + 16 + 4 * units) << 20


def get_cpu_fractions(samples: list[ResourceSample]) -> Iterator[tuple[float, ResourceSample]]:
    """Yields, for the window that ends with each sample, the CPU time as a fraction of the units' share."""
    first_index = 0
    for index, last in enumerate(samples):
        if last.series != samples[first_index].series:
            first_index = index
        while first_index < index and last.time - samples[first_index + 1].time >= CPU_WINDOW_SECONDS:
            first_index += 1
        first = samples[first_index]
        if last.time - first.time >= CPU_WINDOW_SECONDS:
            allowed_seconds = max(last.unit_seconds - first.unit_seconds, 0.001) / UNITS_PER_CORE
            yield (last.cpu_seconds_before - first.cpu_seconds_after) / allowed_seconds, last


def check_resources(samples: list[ResourceSample]) -> Iterator[Violation]:
    for sample in samples:
        if sample.max_memory_bytes > (cap_bytes := get_memory_cap_bytes(sample.max_units)):
            yield Violation("memory-above-cap", f"the cap is {cap_bytes} bytes in {sample}")
    for fraction, sample in get_cpu_fractions(samples):
        if fraction > MAX_CPU_FRACTION:
            yield Violation("cpu-above-cap", f"{fraction:.0%} of the units in the window up to {sample}")
