"""The highest rate with a p99 under 400 ms, and what happens at twice that rate."""

import argparse
from collections.abc import Callable

from common import runner
from common.deployment import Deployment, Json, say

TARGET_P99_MS = 400
LIGHT_RATE, LOWEST_RATE = 100, 5
STEP, RESOLUTION = 1.4, 0.09


def find_peak(
    trial: Callable[[int, int], Json], seconds: int, cores: set[int], light_cpu_ms: float | None
) -> Json:
    """Starts near the rate that fills the cores, steps until one trial passes and one fails, then
    bisects. A trial returns at least `p99_ms`, which is None if over 1% of the queries failed.
    Returns the best trial's figures, and all trials."""
    good: Json = {"rate": 0}
    trials, bad_rate = [], None
    rate = max(int(700 * len(cores) / light_cpu_ms), LOWEST_RATE) if light_cpu_ms else LIGHT_RATE
    while rate >= LOWEST_RATE and not (bad_rate and good["rate"] >= (1 - RESOLUTION) * bad_rate):
        trials.append({"rate": rate} | trial(rate, seconds))
        p99_ms, cpu_ms = trials[-1]["p99_ms"], trials[-1]["cpu_ms"]
        say(f"  {rate} q/s: p99 {shown(p99_ms, 0)} ms, {shown(cpu_ms, 2)} CPU ms a query")
        if p99_ms is not None and p99_ms < TARGET_P99_MS:
            good = trials[-1]
        else:
            bad_rate = rate
            # Unmeasured, so that this overload's backlog does not fail the next trial.
            trial(min(rate // 4, LIGHT_RATE), 1)
        if not bad_rate:
            rate = int(rate * STEP)
        else:
            rate = (good["rate"] + bad_rate) // 2 if good["rate"] else int(rate / STEP)
        if rate == good["rate"]:
            break
    return good | {"trials": trials}


def shown(figure: float | None, decimals: int) -> str:
    return "-" if figure is None else f"{figure:.{decimals}f}"


def lakepin_peak(deployment: Deployment, args: argparse.Namespace, kind: str | None) -> Json:
    """The trials are not checked, so a run at the peak is."""

    def trial(rate: int, seconds: int) -> Json:
        settings = {"rate": rate, "warm_up": "2s", "duration": f"{seconds}s"}
        report = deployment.load(True, kind=kind, check=0, **settings)
        return dict(report["all"] | report["per_query"])

    light = {"rate": LIGHT_RATE, "warm_up": f"{args.warm_up}s", "duration": "2s"}
    cpu_ms = deployment.load(True, kind=kind, check=0, **light)["per_query"]["cpu_ms"]
    peak = find_peak(trial, args.seconds, deployment.cores, cpu_ms)
    rate = max(peak["rate"], LOWEST_RATE)
    checked = deployment.load(kind=kind, check=args.check, rate=rate, duration=f"{args.seconds}s")
    return peak | {"recall": checked["all"]["recall"], "checked_run": checked}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    peak = lakepin_peak(deployment, args, args.kind)
    say(f"peak: {peak['rate']} q/s, {peak['rate'] / len(args.cores):.0f} a core")
    if peak["rate"] == 0:
        return {"peak": peak}
    overload = deployment.load(
        kind=args.kind, check=args.check, rate=2 * peak["rate"], duration=f"{args.seconds}s"
    )
    answered = (overload["all"]["count"] - sum(overload["all"]["errors"].values())) / args.seconds
    say(
        f"at twice the peak: {answered:.0f} q/s answered, {answered / peak['rate']:.0%} of the peak"
    )
    return {"peak": peak, "overload": overload, "overload_answered_rate": answered}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--kind", help="only these kinds of query: see `sandbox load`")
    parser.set_defaults(seconds=10)
    runner.main(parser, scenario)
