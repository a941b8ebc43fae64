"""A plan's signed URL lacks the colon after its scheme, and `check` prints the signature. --control misspells the scheme instead."""
import rig as rigs


def scenario(rig):
    url = ("htps://" if rigs.CONTROL else "https//") + "127.0.0.1/m?sig=SEKRET"
    (plan := rig.root / "p.toml").write_text(f'name = "m"\nmodel = "{url}"\n[[rings]]\nname = "r"\nstages = [{{host = "h1", layers = "0-1"}}]\n')
    said = rig.run("check", plan, check=False).stderr.strip()
    return "SEKRET" in said, said


rigs.main(scenario)
