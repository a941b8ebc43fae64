"""What `check` says that a plan will carry. It only advises."""

import argparse
import math
import statistics
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

from ringserve.backends.interface import Pin
from ringserve.backends.registry import backend_named
from ringserve.cli.memory import loans
from ringserve.cli.options import speeds
from ringserve.cli.terminal import listed, table
from ringserve.head.schedule.costs import Cost
from ringserve.head.schedule.forecast import Demand, Forecast, forecast
from ringserve.head.schedule.mixes import LONG_PROMPT_TOKENS, MEAN_TURNS, MIXES
from ringserve.protocol.control import LinkSpeed
from ringserve.protocol.operator import HostsChecked
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.values import read_number, suggestion
from ringserve.rows import BLOCK_ROWS
from ringserve.system.errors import OptionError

ASSUMED_BITS_PER_S = 10e9
PAYLOAD_SHARE = 1448 / 1514
"""The share of an Ethernet frame that is TCP payload, at an MTU of 1,500."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("predictions (default: what --hosts measures)").add_argument
    add(
        "--mix",
        default="chat",
        help=f"{', '.join(MIXES)}, or the mean tokens of uncached prompts and of answers, such as "
        "400:150, or 400:150:30000 with the cached ones (default: %(default)s)",
    )
    add(
        "--link",
        type=speeds,
        metavar="SPEED[,SPEED...]",
        help="what each host can send, in the plan's order, such as 10G or 500M",
    )
    add("--link-delay-ms", default=0, metavar="MS", help="one way, with --link")
    add("--batch-ms", metavar="MS", help="what one layer takes for each step")
    add("--row-us", metavar="US", help="what one layer takes for each row")


def demand(mix: str) -> Demand:
    if ":" in mix:
        numbers = [read_number(n.strip(), "--mix", float, 1, 1e7) for n in mix.split(":", 2)]
        return Demand(numbers[0], numbers[1], sum(numbers))
    if mix not in MIXES:
        raise OptionError(f"--mix: {mix!r} is unknown; {suggestion(mix, MIXES)}")
    lengths = MIXES[mix]
    long_rows = lengths.long_share * LONG_PROMPT_TOKENS / MEAN_TURNS
    turn = lengths.user.mean + lengths.answer.mean
    # Earlier turns and the system prompt are cached, but for the end of their last block.
    prefill_rows = lengths.user.mean + long_rows + BLOCK_ROWS / 2
    return Demand(prefill_rows, lengths.answer.mean, MEAN_TURNS * turn + long_rows)


def goodput(
    args: argparse.Namespace, plan: Plan, pin: Pin, checked: HostsChecked | None
) -> tuple[list[Forecast], str]:
    """Return each ring's forecast, and a line that gives their basis or says why there are none."""
    wanted = demand(args.mix)
    layer_cost, costs_source = _layer_costs(args, plan, pin, checked)
    link, links_source = _links(args, plan, checked)
    if layer_cost is None:
        return [], (
            "To predict goodput, give --batch-ms and --row-us, or --hosts while the model runs."
        )
    shared = {name: loan.shared_cache_rows for name, loan in loans(plan, pin).items()}
    forecasts = [
        forecast(
            ring,
            plan.limits,
            pin.row_bytes,
            wanted,
            layer_cost,
            link,
            shared.get(ring.name, math.inf),
        )
        for ring in plan.rings
    ]
    return forecasts, f"Goodput for the {args.mix} mix, with {costs_source} and {links_source}:"


def goodput_table(forecasts: list[Forecast]) -> list[str]:
    rows = (
        (
            each.ring,
            f"{each.tokens_per_s:,}",
            f"{each.through_reload_tokens_per_s:,}",
            f"{each.token_gap_ms:,} ms",
            each.bottleneck,
        )
        for each in forecasts
    )
    return table(("RING", "TOKENS/S", "THROUGH A RELOAD", "TOKEN GAP", "BOTTLENECK"), rows)


def _layer_costs(
    args: argparse.Namespace, plan: Plan, pin: Pin, checked: HostsChecked | None
) -> tuple[Callable[[str], Cost] | None, str]:
    if (args.batch_ms is None) != (args.row_us is None):
        raise OptionError("give both --batch-ms and --row-us, or neither")
    if args.batch_ms is not None:
        fixed_s = read_number(args.batch_ms, "--batch-ms", float, 0, 1e6) / 1e3
        row_s = read_number(args.row_us, "--row-us", float, 0.001, 1e9) / 1e6
        return lambda _: Cost(fixed_s, row_s), "the stated costs"
    if checked and (measured := checked.layer_costs):
        usual = statistics.median_low(measured.values())
        return lambda host: Cost(*measured.get(host, usual)), "the running stages' costs"
    if planned := backend_named(pin.backend).layer_cost(plan.settings):
        return lambda _: Cost(*planned), "the plan's costs"
    return None, ""


def _links(
    args: argparse.Namespace, plan: Plan, checked: HostsChecked | None
) -> tuple[Callable[[str, str], LinkSpeed], str]:
    hops = [hop for ring in plan.rings for hop in pairwise(ring.stage_hosts) if hop[0] != hop[1]]
    sends = Counter(sender for sender, _ in hops)
    hosts = list(dict.fromkeys(host for ring in plan.rings for host in ring.hosts))
    stated = args.link or (ASSUMED_BITS_PER_S,)
    bits_per_s = {host: stated[min(at, len(stated) - 1)] for at, host in enumerate(hosts)}
    delay_s = read_number(args.link_delay_ms, "--link-delay-ms", float, 0, 1e4) / 1e3
    timed = checked.speeds if checked and not args.link else {}

    def link(sender: str, receiver: str) -> LinkSpeed:
        speed = timed.get(sender, {}).get(receiver)
        speed = speed or LinkSpeed(bits_per_s[sender] / 8 * PAYLOAD_SHARE, delay_s)
        return LinkSpeed(speed.bytes_per_s / sends[sender], speed.delay_s)

    untimed = sorted({sender for sender, receiver in hops if receiver not in timed.get(sender, {})})
    if args.link:
        return link, "the stated links"
    if not hops:
        return link, "no link between hosts"
    assumed = f"{ASSUMED_BITS_PER_S / 1e9:g} Gbit/s assumed"
    if not any(timed.values()):
        return link, f"links of {assumed}"
    return link, "the timed links" + (f" ({assumed} from {listed(untimed)})" if untimed else "")


def links_table(checked: HostsChecked) -> list[str]:
    rows = (
        (
            f"{sender} to {receiver}",
            f"{speed.bytes_per_s / 1e6:,.0f}",
            f"{speed.delay_s * 1e3:.2f} ms",
        )
        for sender, timed in checked.speeds.items()
        for receiver, speed in timed.items()
    )
    return table(("LINK", "MB/S", "DELAY"), rows)
