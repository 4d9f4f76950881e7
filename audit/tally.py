"""What a run has shown of one check."""

FAILURES = ("BROKEN", "EXCUSED")
HEADING = f"{'':9} {'CHECKED':>12} {'EXCUSED':>9} {'BREACHES':>9}"


def outcome(checked: int, excused: int, breaches: int) -> str:
    """A check that has excused most of its probes has not passed."""
    return "BROKEN" if breaches else "EXCUSED" if excused > checked else "held" if checked else "unchecked"


def show(promise: str, checked: int, excused: int, breaches: int) -> bool:
    """Prints a check's line, and returns whether the run may pass."""
    word = outcome(checked, excused, breaches)
    print(f"{word:9} {checked:12,} {excused:9,} {breaches:9,}  {promise}", flush=True)
    return word not in FAILURES
