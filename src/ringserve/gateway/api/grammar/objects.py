"""The rule for an object, whose members may come in any order.

llguidance gives a rule 64 bits of state. Here they hold which keys have been written, and counts.
Past that room, required keys keep their order among themselves, and optional ones may repeat.

A key that the schema does not name waits until the required ones are there, unless the schema asks
for such keys. Otherwise a model that wants to close too early would make up keys without end. Where
any key may come, so may one that has come before: a mask would only turn it into a near miss.

A key with no bit may be a repeat, so only one such key counts towards `minProperties`.
"""

from dataclasses import dataclass
from functools import reduce

from ringserve.gateway.api.grammar.rules import Rules, SchemaError, either

_STATE_BITS = 64


@dataclass(frozen=True, slots=True)
class Members:
    """Each is an expression for a key, a colon and a value."""

    required: list[str]
    optional: list[str]
    unnamed: list[str]
    unnamed_wanted: bool
    least: int
    most: int | None


def object_rule(rules: Rules, members: Members) -> str | None:
    required, optional, unnamed = members.required, members.optional, members.unnamed
    # The bounds on the members that are not required.
    least = max(0, members.least - len(required))
    most = None if members.most is None else members.most - len(required)
    if (most is not None and most < least) or (least > len(optional) and not unnamed):
        return None
    opening = rules.mark("{", before=False, after=True)
    comma = rules.mark(",", before=True, after=True)
    closing = rules.mark("}", before=True, after=False)
    options = [] if required or least else ['"}"']
    if required or (most != 0 and (optional or least or most) and (optional or unnamed)):
        options.append(_in_any_order(rules, members, least, most, comma, closing))
    elif unnamed and most != 0:  # With no state, it may be of any length.
        member = rules.rule("|".join(unnamed))
        options.append(f"{member} ({comma} {member})* {closing}")
    return rules.rule(f"{opening} {either(options)}")


def _in_any_order(
    rules: Rules, members: Members, least: int, most: int | None, comma: str, closing: str
) -> str:
    required, optional, unnamed = members.required, members.optional, members.unnamed
    # From the top, the bits hold the count of members that are not required, then how many
    # required ones without a bit have come. The rest are one for each key, required ones first.
    top = _STATE_BITS - max(least, most or 0).bit_length()
    room = top - (len(required).bit_length() if len(required) > top else 0)
    count, queue = f"[{top}:{_STATE_BITS}]", f"[{room}:{top}]"
    counted = top < _STATE_BITS
    queued = required[room:]
    flagged = (required + optional)[:room]

    complete = _all(
        f"is_ones([0:{len(required) - len(queued)}])" if required else "",
        f"eq({queue},{len(queued)})" if queued else "",
    )
    has_room = "" if most is None else f"lt({count},{most})" if counted else "not(true)"
    unnamed_now = "" if members.unnamed_wanted else complete
    unflagged = optional[max(0, room - len(required)) :]
    if least > 1 and (unflagged or unnamed):
        if unflagged or members.unnamed_wanted or len(optional) < least - 1:
            raise SchemaError("`minProperties` would count keys that may repeat; use `required`")
        unnamed_now = _all(unnamed_now, f"ge({count},{least - 1})")
    may_repeat = bool(unnamed) and not counted and most is None

    member, after = rules.reserve(), rules.reserve()
    after_extra = rules.reserve() if counted else after
    options = []
    for bit, each in enumerate(flagged):
        fresh = _any(f"bit_clear({bit})", unnamed_now) if may_repeat else f"bit_clear({bit})"
        if bit < len(required):
            options.append(_when(f"{each} {after}::set_bit({bit})", fresh))
        else:
            options.append(_when(f"{each} {after_extra}::set_bit({bit})", fresh, has_room))
    for place, each in enumerate(queued):
        options.append(_when(f"{each} {after}::incr({queue})", f"eq({queue},{place})"))
    if unflagged:
        options.append(_when(f"{rules.rule('|'.join(unflagged))} {after_extra}::_", has_room))
    if unnamed:
        options.append(
            _when(f"{rules.rule('|'.join(unnamed))} {after_extra}::_", unnamed_now, has_room)
        )
    rules.define(f"{member}::_", "|".join(options))
    if counted:
        # llguidance would fold a rule of one option into its users, and lose the increment.
        rules.define(f"{after_extra}::_", f"{after}::incr({count})|{comma} %if not(true)")

    extra_left = "" if unnamed or unflagged else f"not(is_ones([0:{len(flagged)}]))"
    more = _any(f"not({complete or 'true'})", _all(extra_left, has_room))
    ends = _when(closing, complete, f"ge({count},{least})" if least else "")
    rules.define(f"{after}::_", f"{ends}|{_when(f'{comma} {member}::_', more)}")
    return f"{member}::0"


def _when(option: str, *conditions: str) -> str:
    """An empty condition always holds."""
    condition = _all(*conditions)
    return f"{option} %if {condition}" if condition else option


def _all(*conditions: str) -> str:
    given = list(filter(None, conditions))
    return reduce("and({},{})".format, given) if given else ""


def _any(one: str, other: str) -> str:
    return f"or({one},{other})" if one and other else ""
