"""Prints what a judge has found."""

import tally

from .judge import CHECKS, Breach, Judge

EXAMPLES = 5


def describe(judge: Judge, breach: Breach) -> str:
    """With the flow's last packets: > from inside, < from outside, x if it was lost, and R if it was refused."""
    at, call, detail = breach
    zero, episode = judge.record.began, judge.episode_at(at)
    where = f"[{episode.name}: {at - episode.began:+.2f}, mended {at - episode.mended:+.2f}]" if episode else ""
    near = [it for it in call.packets if at - 3 * judge.policy.idle_s < it.sent < at + 0.5][-10:]
    packets = " ".join(f"{it.sent - zero:.2f}{'><'[it.side]}{'' if it.heard else 'R' if it.is_refused else 'x'}" for it in near)
    return f"    {at - zero:.2f} {where} {call} {detail} | {packets}"


def report(judge: Judge) -> bool:
    """Returns whether the run has passed."""
    record = judge.record
    for episode in record.episodes:
        longest = max((ended - began for _, (began, ended) in judge.outages_in(episode)), default=0)
        times = " ".join(f"{at - record.began:6.1f}" for at in (episode.began, episode.mended, episode.settled))
        print(f"{times} {episode.name}; longest outage {max(longest, 0):.2f} s")
    refused, packets = sum(it.packets[0].is_refused for it in record.calls), sum(len(it.packets) for it in record.calls)
    print(f"{len(record.calls):,} flows, {refused:,} refused, {packets:,} packets, {len(record.stalls)} stalls of the client")
    print(tally.HEADING)
    is_sound = not record.complaints
    for check, promise in CHECKS.items():
        breaches = sorted(judge.breaches.get(check, []), key=lambda it: it.at)
        is_sound &= tally.show(promise, judge.checked[check], judge.excused[check], len(breaches))
        for breach in breaches[:: len(breaches) // EXAMPLES + 1]:
            print(describe(judge, breach))
    for complaint in record.complaints:
        print(f"BROKEN    {complaint}")
    return is_sound
