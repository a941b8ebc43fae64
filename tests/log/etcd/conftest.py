from contextlib import closing

import pytest

pytest.register_assert_rewrite("tests.log.etcd.members")

from tests.log.etcd.members import ALL, VERSIONS, Members  # noqa: E402


@pytest.fixture(params=VERSIONS)
def members(tmp_path, request):
    with closing(Members(tmp_path, request.param)) as members:
        members.start(*ALL)
        members.commit()
        members.assert_whole()
        yield members
