"""Errors that refbank raises. Each class has a stable `code` and an HTTP status."""


class RefbankError(Exception):
    """Base class of every refbank error."""

    code = "internal"
    http_status = 500


class InvalidInputError(RefbankError, ValueError):
    """The input is malformed or exceeds a limit. Nothing was stored."""

    code = "invalid_input"
    http_status = 400
    expected_dimension: int | None = None  # if this process found an array of another dimension


class AuthenticationError(RefbankError):
    """The credential is missing, invalid, revoked or not permitted to make this call."""

    code = "authentication"
    http_status = 401


class NotFoundError(RefbankError):
    """The part type, version or contribution does not exist."""

    code = "not_found"
    http_status = 404


class ConflictError(RefbankError):
    """The name or identity already exists with different content."""

    code = "conflict"
    http_status = 409


class UnavailableError(RefbankError):
    """The call could not complete now. It may have taken effect, and a retry is safe."""

    code = "unavailable"
    http_status = 503


class OverloadedError(UnavailableError):
    """A bounded queue or the merge backlog is full. Retry after a delay."""

    code = "overloaded"
    http_status = 429

    def __init__(
        self,
        *arguments: object,
        is_shedding: bool = False,
        retry_seconds: float | None = None,
        was_announced: bool = False,
        is_costly: bool = False,
    ) -> None:
        super().__init__(*arguments)
        self.is_costly = is_costly  # Refusals take a large share of the node's time.
        self.was_announced = was_announced  # The node's link is full, so it stops bodies itself.
        self.retry_seconds = retry_seconds  # An earlier retry would only add to the overload.
        self.is_shedding = is_shedding  # The node refuses so many live parts that no retry helps.


class NotRecordedError(RefbankError):
    """The station could not store the request, so no sync completes it. Repeat the call."""

    code = "not_recorded"
    http_status = 507


class ReviewError(RefbankError):
    """The upload is not acknowledged, because screening found it suspicious."""

    def __init__(self, message: str, contribution_id: str = "", reason: str = "") -> None:
        super().__init__(message)
        self.contribution_id, self.reason = contribution_id, reason


class HeldForReviewError(ReviewError):
    """The upload awaits a reviewer's approval or rejection. Keep its vectors."""

    code = "held"


class ReviewQuotaError(HeldForReviewError):
    """The upload needs a review, but the quota of held uploads is full, so it was not stored.

    Keep its vectors, and send them again later.
    """

    code = "over_quota"


class ContributionRejectedError(ReviewError):
    """A reviewer has rejected the upload for good."""

    code = "rejected"


class ForeignClusterError(UnavailableError):
    """A node or stored state belongs to another cluster. The call had no effect there."""

    code = "foreign_cluster"
