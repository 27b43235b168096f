#!/bin/sh
# A minimal station in curl and jq: contributes a summary, waits for its version, scores a part.
#
# Usage: station.sh URL PART_TYPE STATION_ID SEQUENCE SUMMARY.npy PART.npy
# REFBANK_TOKEN holds the station's token. For HTTPS, CURL_CA_BUNDLE names the cluster's ca.crt.
set -eu
part_type_url="$1/v1/part-types/$2" station_id=$3 sequence=$4 summary_file=$5 part_file=$6

# The token goes through standard input, because other users can read a process's arguments.
# Every request is idempotent, so curl may retry 429 and 503 answers.
send_request() {
    response_file=$(mktemp) status=0
    printf 'Authorization: Bearer %s\n' "$REFBANK_TOKEN" |
        curl --silent --show-error --fail-with-body --retry 20 --header @- \
            --header 'Content-Type: application/octet-stream' --output "$response_file" "$@" ||
        status=$?
    if [ "$status" -eq 0 ]; then cat "$response_file"; else cat "$response_file" >&2; fi
    rm "$response_file"
    return "$status"
}

receipt=$(send_request --data-binary "@$summary_file" \
    "$part_type_url/contributions?station_id=$station_id&sequence=$sequence")
contribution_id=$(printf %s "$receipt" | jq --raw-output .contribution_id)

version=null
while [ "$version" = null ]; do
    record=$(send_request "$part_type_url/contributions/$contribution_id?wait_until=published")
    version=$(printf %s "$record" | jq .version)
done

# Parts are scored on `stable`, which may be below the contribution's version. A real station
# stores the highest version that it has scored on, and always sends that as min_version.
stable=$(send_request "$part_type_url/channels/stable")
floor=$(printf %s "$stable" | jq .version)
result=$(send_request --data-binary "@$part_file" \
    "$part_type_url/scores?format=json&channel=stable&min_version=$floor")
is_marked() { printf %s "$result" | jq --exit-status '.removed_patch_indices | length > 0' >/dev/null; }

# A version keeps a retracted or withdrawn row, but that row must not make a part pass.
if is_marked; then
    version=$(printf %s "$result" | jq .version)
    result=$(send_request --data-binary "@$part_file" \
        "$part_type_url/scores?format=json&channel=stable&version=$version&without_removed_rows=1")
fi
if is_marked; then
    echo "the part is not inspected: the node lacks the list of removed rows" >&2
    exit 1
fi
printf %s "$result" | jq --compact-output '{version, score: (.distances | max)}'
