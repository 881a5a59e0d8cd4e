"""Draws docs/lost-zone.svg from lost_zone.csv, which has each second's p99 in runs of
`events.py --event killed`. A p99 is infinite if over 1% of the queries failed."""

import csv
import math
from collections.abc import Iterator
from pathlib import Path

WIDTH, HEIGHT = 760, 330
LEFT, RIGHT, FAILING, TOP, BOTTOM = 80, 660, 36, 80, 285
SECONDS, EVENTS = 48, {8: "A zone is killed", 28: "It returns empty"}
LOWEST_MS, HIGHEST_MS, TARGET_MS = 100, 1200, 400
COLOURS = ["#c2410c", "#0b62a4"]


def across(second: float) -> int:
    return round(LEFT + (RIGHT - LEFT) * second / SECONDS)


def up(ms: float) -> int:
    return round(BOTTOM + (TOP - BOTTOM) * math.log(ms / LOWEST_MS, HIGHEST_MS / LOWEST_MS))


def text(x: int, y: int, words: object, anchor: str = "middle", colour: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def axes() -> Iterator[str]:
    for ms in LOWEST_MS, 200, TARGET_MS, 800, HIGHEST_MS:
        colour = "#666" if ms == TARGET_MS else "#ddd"
        yield f'<path d="M{LEFT} {up(ms)}H{RIGHT}" stroke="{colour}"/>'
        yield text(LEFT - 6, up(ms) + 4, f"{ms:,} ms", "end")
    yield text(RIGHT + 8, up(TARGET_MS) + 4, "Target", "start")
    yield text(LEFT - 6, FAILING + 18, "Over 1% fail", "end")
    for second in range(0, SECONDS + 1, 4):
        yield text(across(second), BOTTOM + 16, second)
    yield text(across(SECONDS / 2), BOTTOM + 36, "The p99 of the queries due in each second")
    for second, event in EVENTS.items():
        yield f'<path d="M{across(second)} 24V{BOTTOM}" stroke="#666" stroke-dasharray="3"/>'
        yield text(across(second), 18, event)


def run(p99s: list[float], colour: str, failing_y: int) -> Iterator[str]:
    """A line, which breaks where queries fail. A bar above the plot marks those seconds."""
    line, bar, pen = "", "", "M"
    for second, ms in enumerate(p99s):
        if math.isinf(ms):
            bar, pen = f"{bar}M{across(second)} {failing_y}H{across(second + 1)}", "M"
        else:
            line, pen = f"{line}{pen}{across(second + 0.5)} {up(ms)}", "L"
    yield f'<path d="{line}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
    yield f'<path d="{bar}" stroke="{colour}" stroke-width="4"/>'


def plot(rows: list[list[str]]) -> Iterator[str]:
    size = f'width="{WIDTH}" height="{HEIGHT}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-size="12" font-family="sans-serif">'
    yield f'<rect {size} fill="white"/>'
    yield from axes()
    colours = dict(zip(dict.fromkeys(row[0] for row in rows), COLOURS, strict=True))
    for number, (commit, colour) in enumerate(colours.items()):
        yield text(RIGHT + 8, FAILING + 10 + 18 * number, commit, "start", colour)
    for number, (commit, _, *p99s) in enumerate(rows):
        yield from run(list(map(float, p99s)), colours[commit], FAILING + 6 * number)
    yield "</svg>\n"


if __name__ == "__main__":
    _, *runs = csv.reader(Path(__file__).with_suffix(".csv").read_text().splitlines())
    (Path(__file__).resolve().parents[2] / "docs/lost-zone.svg").write_text("\n".join(plot(runs)))
