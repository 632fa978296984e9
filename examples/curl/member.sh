#!/usr/bin/env bash
# Contribute to the latest version once, with curl and any training program.
#
#     examples/curl/member.sh KIT_DIRECTORY python examples/curl/train.py
#
# The program receives three more arguments: the model file to read, the safetensors file of
# its update to write (see docs/members.md), and the JSON file of its evaluation to write.
# Its environment variable LAYERFAIR_SETTINGS holds the operator's settings as a JSON object.
set -euo pipefail

kit_directory=${1:?usage: member.sh KIT_DIRECTORY TRAINING_COMMAND...}
shift
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
response=$work_directory/response
headers=$work_directory/headers
# A header file keeps the credential out of the process list.
echo "Authorization: Bearer $(cat "$kit_directory/credential")" > "$work_directory/authorization"
server_urls=$(grep -o 'https://[^"]*' "$kit_directory/kit.json" | sort -R)

# send_request PATH [CURL_OPTION...] prints the HTTP status. Every request is safe to repeat.
send_request() {
  local path=$1 status url
  shift
  for _ in {1..10}; do
    for url in $server_urls; do
      status=$(curl --silent --show-error --cacert "$kit_directory/ca.pem" \
        --header "@$work_directory/authorization" --connect-timeout 3 --speed-limit 1 \
        --speed-time 120 --output "$response" --dump-header "$headers" \
        --write-out '%{http_code}' "$@" "$url$path") || continue
      case $status in
        408 | 429 | 5??) ;;
        *) echo "$status"; return ;;
      esac
    done
    sleep 3
  done
  echo "no server completed $path" >&2
  return 1
}

require_success() {
  local status
  status=$(send_request "$@")
  [[ $status == 2?? ]] || { echo "$(cat "$response")" >&2; exit 1; }
}

get_header() {
  grep -i "^$1:" "$headers" | cut -d ' ' -f 2- | tr -d '\r'
}

require_success /v1/model
version=$(get_header Layerfair-Version)
digest=$(get_header Layerfair-Digest)
settings=$(get_header Layerfair-Settings)
mv "$response" "$work_directory/model.safetensors"
echo "$digest  $work_directory/model.safetensors" | sha256sum --check --quiet

# One ID per version, so that running this script again cannot submit a second update.
update_path=/v1/updates/version-$version-${digest:0:12}
status=$(send_request "$update_path")
if [[ $status != 200 ]]; then
  LAYERFAIR_SETTINGS=$settings "$@" "$work_directory"/{model.safetensors,delta.safetensors,evaluation.json}
  tr -d '\r\n' < "$work_directory/evaluation.json" |
    sed "s/{/{\"digest\":\"$digest\",/" > "$work_directory/body.json"
  require_success "/v1/evaluations/$version" --upload-file "$work_directory/body.json"
  # The whole evaluation is saved, so the header omits the fields that are too large for proxies.
  evaluation=$(sed -E 's/[[:space:]]+/ /g; s/, ?"confusion_matrix" ?:[][0-9., ]*\]//
    s/, ?"metrics" ?: ?\{[^}]*\}//' "$work_directory/body.json")
  require_success "$update_path" --upload-file "$work_directory/delta.safetensors" \
    --header "Layerfair-Base-Version: $version" --header "Layerfair-Evaluation: $evaluation"
fi
cat "$response"
echo
