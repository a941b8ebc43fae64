"""The `format`s that are enforced, as patterns. Any other is a note, as JSON Schema has it."""

_HEX = "[0-9A-Fa-f]"
_DAY = r"(0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31"
_FOURTH = "(0[48]|[2468][048]|[13579][26])"
_DATE = rf"(\d{{4}}-({_DAY})|(\d\d{_FOURTH}|({_FOURTH}|00)00)-02-29)"
_CLOCK = r"([01]\d|2[0-3]):[0-5]\d"
_TIME = rf"{_CLOCK}:[0-5]\d(\.\d+)?([Zz]|[+-]{_CLOCK})"
_SECONDS = r"\d+(\.\d+)?S"
_HOURS = rf"T(\d+H(\d+M)?({_SECONDS})?|\d+M({_SECONDS})?|{_SECONDS})"
_LABEL = "[0-9A-Za-z]([0-9A-Za-z-]{0,61}[0-9A-Za-z])?"
_HOST = rf"{_LABEL}(\.{_LABEL})*"
_OCTET = r"([1-9]?\d|1\d\d|2[0-4]\d|25[0-5])"
_IPV4 = rf"({_OCTET}\.){{3}}{_OCTET}"
_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]+"
_IN_URI = rf"([\w.~!$&'()*+,;=:@/?-]|%{_HEX}{{2}})*"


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


def _uuid(version: str, variant: str) -> str:
    return f"{_HEX}{{8}}-{_HEX}{{4}}-{version}{_HEX}{{3}}-{variant}{_HEX}{{3}}-{_HEX}{{12}}"


FORMATS = {
    name: f"^({pattern})$"
    for name, pattern in {
        "date": _DATE,
        "time": _TIME,
        "date-time": f"{_DATE}[Tt]{_TIME}",
        "duration": rf"P(\d+W|{_HOURS}|(\d+Y(\d+M)?(\d+D)?|\d+M(\d+D)?|\d+D)({_HOURS})?)",
        "email": rf"{_ATOM}(\.{_ATOM})*@({_HOST}|\[{_IPV4}\])",
        "hostname": _HOST,
        "ipv4": _IPV4,
        "ipv6": _ipv6(),
        "uri": rf"[A-Za-z][0-9A-Za-z+.-]*:(//\[({_HEX}|[:.])+\])?{_IN_URI}(#{_IN_URI})?",
        "uuid": _uuid(_HEX, _HEX),
        **{f"uuid{version}": _uuid(version, "[89ABab]") for version in "1345678"},
    }.items()
}
