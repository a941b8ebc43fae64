"""A leader and a standby loader on PostgreSQL, each with the control API over HTTPS."""
import glob, os, pwd, subprocess
import extras
from rig import wait_for

TOKEN = "a token of enough characters"


def postgres(rig):
    programs = max(glob.glob("/usr/lib/postgresql/*/bin"), default="")
    folder, how = rig.root / "postgres", {}
    folder.mkdir()
    if not os.geteuid():
        user = pwd.getpwnam("postgres")
        rig.root.chmod(0o711)
        os.chown(folder, user.pw_uid, user.pw_gid)
        how = {"user": user.pw_uid, "group": user.pw_gid}
    argv = [os.path.join(programs, "initdb"), "-D", folder, "-U", "ringserve", "-A", "trust", "-N"]
    subprocess.run(argv, check=True, capture_output=True, cwd=rig.root, **how)
    host, port = rig.address("postgres").split(":")
    rig.spawn("postgres", [os.path.join(programs, "postgres"), "-D", folder, "-h", host, "-p", port, "-k", ""], **how)
    wait_for("PostgreSQL", lambda: "ready to accept" in rig.log("postgres"))
    rig.env["RINGSERVE_STORE"] = f"postgresql://ringserve@{host}:{port}/postgres"


def boot(rig):
    """Return the authority, and the URLs of the leader and the standby."""
    postgres(rig)
    authority = extras.Authority(rig)
    rig.run("init", "--loaders", f"{rig.address('leader')},{rig.address('standby')}", "--state-dir", rig.state("leader"))
    (rig.cluster / "control-tokens.toml").write_text(f'admin = {{ token = "{TOKEN}", may = "all" }}')

    def start(name):
        rig.node("loader", name, "--monitor", rig.address(f"{name}-api"), "--monitor-certificate", authority.issue(name))

    start("leader")
    for name in "h1", "h2":
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(3)
    start("standby")
    rig.run("load", rig.plan("plan", 1))
    return authority, *(f"https://{rig.address(name + '-api')}" for name in ("leader", "standby"))
