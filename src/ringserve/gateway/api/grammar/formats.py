"""The `format`s of strings: those that are enforced, as patterns, and those that are refused.

Any other is a note, as JSON Schema has it.
"""

_HEX = "[0-9A-Fa-f]"
_DAY = r"(0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31"
_FOURTH = "(0[48]|[2468][048]|[13579][26])"
_DATE = rf"(\d{{4}}-({_DAY})|(\d\d{_FOURTH}|({_FOURTH}|00)00)-02-29)"
_CLOCK = r"([01]\d|2[0-3]):[0-5]\d"
_LEAP_SECOND = r"23:59:60(\.\d+)?([Zz]|[+-]00:00)"
_TIME = rf"({_CLOCK}:[0-5]\d(\.\d+)?([Zz]|[+-]{_CLOCK})|{_LEAP_SECOND})"
_ZONES = {
    "+": (*range(30, 14 * 60 + 1, 30), 345, 525, 765, 825),
    "-": range(-12 * 60, 0, 30),
}
"""Offsets from UTC, in minutes."""
_HOURS = r"T(\d+H(\d+M(\d+S)?)?|\d+M(\d+S)?|\d+S)"
_YEARS = r"(\d+Y(\d+M(\d+D)?)?|\d+M(\d+D)?|\d+D)"
_LABEL = "[0-9A-Za-z]([0-9A-Za-z-]{0,61}[0-9A-Za-z])?"
_HOST = rf"{_LABEL}(\.{_LABEL})*"
_OCTET = r"([1-9]?\d|1\d\d|2[0-4]\d|25[0-5])"
_IPV4 = rf"({_OCTET}\.){{3}}{_OCTET}"
_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]+"
_MAILBOX = rf'({_ATOM}(\.{_ATOM})*|"([ !#-\[\]-~]|\\[ -~])*")'


def _ipv6() -> str:
    """Eight groups, of which `::` stands for one or more, and an IPv4 address for the last two."""
    group = f"{_HEX}{{1,4}}"
    forms = [f"({group}:){{6}}({group}:{group}|{_IPV4})"]
    for before in range(8):
        ends = [""]
        if before < 7:
            ends.append(f"({group}:){{0,{6 - before}}}{group}")
        if before < 6:
            ends.append(f"({group}:){{0,{5 - before}}}{_IPV4}")
        start = f"({group}:){{{before}}}" if before else ":"
        forms.append(f"{start}:({'|'.join(ends)})")
    return "|".join(forms)


def _uri(relative: bool = False) -> str:
    """As RFC 3986 has it."""

    def one(more: str) -> str:
        return rf"([\w.~!$&'()*+,;={more}-]|%{_HEX}{{2}})"

    host = rf"(\[({_ipv6()}|[Vv]{_HEX}+\.[\w.~!$&'()*+,;=:-]+)\]|{one('')}*)"
    authority = rf"({one(':')}*@)?{host}(:\d*)?"
    path = f"(//{authority}(/{one(':@/')}*)?|/?({one(':@')}{one(':@/')}*)?)"
    start = f"[A-Za-z][0-9A-Za-z+.-]*:{path}"
    if relative:
        start += f"|//{authority}(/{one(':@/')}*)?|({one('@')}+(/{one(':@/')}*)?)?"
        start += f"|/({one(':@')}{one(':@/')}*)?"
    return rf"({start})(\?{one(':@/?')}*)?(#{one(':@/?')}*)?"


def _leap_second_in(sign: str) -> str:
    """23:59:60 UTC in the time zones on one side of it.

    Any offset would allow a 60th second in every minute. A model that wrote one by mistake would
    then be led to an offset that is hours from the one it meant.
    """

    def clock(minutes: int) -> str:
        return "{:02}:{:02}".format(*divmod(minutes % (24 * 60), 60))

    # With no bound, a model that wants to write `Z` writes zeros for ever.
    options = (rf"{clock(o - 1)}:60(\.\d{{1,9}})?[{sign}]{clock(abs(o))}" for o in _ZONES[sign])
    return f"({'|'.join(options)})"


def _uuid(version: str, variant: str) -> str:
    return f"{_HEX}{{8}}-{_HEX}{{4}}-{version}{_HEX}{{3}}-{variant}{_HEX}{{3}}-{_HEX}{{12}}"


_INTERFACE_4 = rf"{_IPV4}(/([12]?\d|3[0-2]))?"
_INTERFACE_6 = rf"({_ipv6()})(/([1-9]?\d|1[01]\d|12[0-8]))?"
_DIGIT_64 = "[0-9A-Za-z+/]"
_BASE_64 = f"({_DIGIT_64}{{4}})*({_DIGIT_64}{{2}}==|{_DIGIT_64}{{3}}=)?"
_EAST, _WEST = map(_leap_second_in, "+-")
_LEAP_DAY = rf"\d{{4}}-(0[17]-01[Tt]{_EAST}|(06-30|12-31)[Tt]{_WEST})"
FORMATS = {
    name: f"^({pattern})$"
    for name, pattern in {
        "date": _DATE,
        "time": f"{_TIME}|{_EAST}|{_WEST}",
        "date-time": f"{_DATE}[Tt]{_TIME}|{_LEAP_DAY}",
        "duration": rf"P(\d+W|{_HOURS}|{_YEARS}({_HOURS})?)",
        "email": rf"{_MAILBOX}@({_HOST}|\[({_IPV4}|IPv6:({_ipv6()}))\])",
        "hostname": f"(?=.{{1,253}}$){_HOST}",
        "ipv4": _IPV4,
        "ipv6": _ipv6(),
        "ipvanyaddress": f"{_IPV4}|{_ipv6()}",
        "ipv4interface": _INTERFACE_4,
        "ipv6interface": _INTERFACE_6,
        "ipvanyinterface": f"{_INTERFACE_4}|{_INTERFACE_6}",
        "uri": _uri(),
        "uri-reference": _uri(relative=True),
        "json-pointer": "(/([^/~]|~[01])*)*",
        "base64": _BASE_64,
        "byte": _BASE_64,
        "base64url": r"([\w-]{4})*([\w-]{2}(==)?|[\w-]{3}=?)?",
        "fraction": r"-?\d+(/0*[1-9]\d*|\.\d+)?",
        "uuid": _uuid(_HEX, _HEX),
        **{f"uuid{version}": _uuid(version, "[89ABab]") for version in "1345678"},
    }.items()
}
UNENFORCED_FORMATS = frozenset(
    """
    idn-email idn-hostname iri iri-reference regex relative-json-pointer uri-template
    ipv4network ipv6network ipvanynetwork json-string jwt name-email
    """.split()  # noqa: SIM905
)
"""Validators check these, so an answer that ignored them could be rejected."""
