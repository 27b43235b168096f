"""The endpoints of one-time enrollment codes."""

from __future__ import annotations

from aiohttp import web

from refbank.errors import InvalidInputError
from refbank.protocol.enrollment import ENROLLMENT_PATH, Enrollment
from refbank.server.api.requests import create_json_response, read_message
from refbank.server.api.routes import ADMINISTRATORS, Endpoint
from refbank.server.cluster.audit_records import format_subject
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.enrollments import Enrollments
from refbank.server.node import Node


class EnrollmentApi:
    def __init__(self, node: Node) -> None:
        self._node, self._enrollments = node, Enrollments(node.coordinator)

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("PUT", ENROLLMENT_PATH, self.add_enrollment, ADMINISTRATORS, "storage")]

    async def add_enrollment(self, request: web.Request) -> web.Response:
        enrollment = await read_message(request, Enrollment)
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, "issue a one-time code")
        await self._enrollments.add_enrollment(request.match_info["enrollment_id"], enrollment)
        return create_json_response(enrollment.credential_id)

    async def redeem_enrollment(self, request: web.Request) -> web.Response:
        """The request has no token: its ID proves that the caller knows the code."""
        node = self._node
        if node.peers.member.group is None:
            raise InvalidInputError("this node keeps no codes; use the URL of a storage node")
        node.check_readiness()
        enrollment_id = request.match_info["enrollment_id"]
        enrollment = await self._enrollments.redeem_enrollment(enrollment_id, request.remote)
        await node.cluster_records.confirm_subject(
            format_subject("credential", enrollment.credential_id)
        )
        return create_json_response(enrollment)
