#!/bin/sh
# Calls `refbank station serve` with curl: approves parts, calibrates, and inspects one part.
#
# Usage: station-service.sh URL TOKEN_FILE APPROVED_DIRECTORY NORMAL_DIRECTORY PART.npy PART_ID
# Each directory holds one .npy file for each part; NORMAL_DIRECTORY needs at least 99 parts that
# were never approved. The script prints the verdict, and succeeds only if the part passes.
set -eu
url=$1 token_file=$2 approved_directory=$3 normal_directory=$4 part_file=$5 part_id=$6

# The token goes through standard input, because other users can read a process's arguments.
send_request() {
    path=$1
    shift
    printf 'Authorization: Bearer %s\n' "$(cat "$token_file")" |
        curl --silent --show-error --fail-with-body --noproxy '*' --header @- "$@" "$url$path"
    echo
}

for file in "$approved_directory"/*.npy; do
    send_request /v1/approve --data-binary "@$file" >&2
done
send_request /v1/sync --request POST >&2  # The service also syncs every hour by itself.
send_request '/v1/ready?timeout_seconds=900' >&2

set --
for file in "$normal_directory"/*.npy; do set -- "$@" --form "part=@\"$file\""; done
send_request '/v1/calibrate?false_reject_rate=0.01' "$@" >&2

encoded_id=$(jq --null-input --raw-output --arg id "$part_id" '$id | @uri')
verdict=$(send_request "/v1/inspect?part_id=$encoded_id" --data-binary "@$part_file")
printf '%s\n' "$verdict"
[ "$(printf %s "$verdict" | jq --raw-output .outcome)" = pass ]
