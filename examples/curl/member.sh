#!/usr/bin/env bash
# Contribute to the latest version once, with curl and any training program, or save the release.
#
#     examples/curl/member.sh KIT_DIRECTORY python examples/curl/train.py
#     examples/curl/member.sh KIT_DIRECTORY --release OUTPUT_FILE
#
# The program receives three more arguments: the model file to read, the safetensors file of
# its update to write (see docs/members.md), and the JSON file of its evaluation to write.
# Its environment variable LAYERFAIR_SETTINGS holds the operator's settings as a JSON object.
# If LAYERFAIR_EVALUATE_ONLY is set, the model is a candidate or a release, and needs no training.
set -euo pipefail

kit_directory=${1:?usage: member.sh KIT_DIRECTORY TRAINING_COMMAND...}
shift
program=("$@")
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
response=$work_directory/response
headers=$work_directory/headers
model=$work_directory/model.safetensors
# A header file keeps the credential out of the process list.
echo "Authorization: Bearer $(cat "$kit_directory/credential")" > "$work_directory/authorization"
server_urls=$(tr -d '[:space:]' < "$kit_directory/kit.json" |
  grep -oE '"server_urls":\[("[^"]*",?)*' | grep -o 'https://[^"]*[^"/]' | sort -R)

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

# save_model verifies the last response, moves it to $model, and sets $digest.
save_model() {
  digest=$(get_header Layerfair-Digest)
  mv "$response" "$model"
  echo "$digest  $model" | sha256sum --check --quiet
}

# run_program NAME runs the program on $model, and writes its evaluation with $digest to NAME.json.
run_program() {
  "${program[@]}" "$model" "$work_directory"/{delta.safetensors,evaluation.json}
  tr -d '\r\n' < "$work_directory/evaluation.json" |
    sed "s/{/{\"digest\":\"$digest\",/" > "$work_directory/$1.json"
}

# Evaluate the candidate that awaits this member, if any, and the release that it would replace.
compare_candidate() {
  local pending number name path status
  require_success /v1/status
  pending=$(grep -o '"pending_candidate":{[^}]*}' "$response") || return 0
  number=$(sed -E 's/.*"number":([0-9]+).*/\1/' <<< "$pending")
  echo null > "$work_directory/release.json"
  for name in candidate release; do
    path=/v1/candidates/$number/model
    if [[ $name == release ]]; then
      [[ $pending == *'"release_digest":"'* ]] || break
      path=/v1/release
    fi
    status=$(send_request "$path")
    # Anything else means that the candidate has been decided meanwhile.
    [[ $status == 200 && $pending == *"$(get_header Layerfair-Digest)"* ]] || return 0
    save_model
    LAYERFAIR_EVALUATE_ONLY=1 run_program "$name"
  done
  printf '{"candidate":%s,"release":%s}' "$(cat "$work_directory/candidate.json")" \
    "$(cat "$work_directory/release.json")" > "$work_directory/body.json"
  status=$(send_request "/v1/candidates/$number/evaluation" --upload-file "$work_directory/body.json")
  [[ $status == 204 || $status == 410 ]] || { echo "$(cat "$response")" >&2; exit 1; }
}

if [[ ${1-} == --release ]]; then
  output_path=${2:?usage: member.sh KIT_DIRECTORY --release OUTPUT_FILE}
  require_success /v1/release
  save_model
  mv -- "$model" "$output_path"
  get_header Layerfair-Release
  exit
fi

require_success /v1/model
version=$(get_header Layerfair-Version)
LAYERFAIR_SETTINGS=$(get_header Layerfair-Settings)
export LAYERFAIR_SETTINGS
save_model

# One ID per version, so that running this script again cannot submit a second update.
update_path=/v1/updates/version-$version-${digest:0:12}
status=$(send_request "$update_path")
if [[ $status != 200 ]]; then
  run_program body
  require_success "/v1/evaluations/$version" --upload-file "$work_directory/body.json"
  # The whole evaluation is saved, so the header omits the fields that are too large for proxies.
  evaluation=$(sed -E 's/[[:space:]]+/ /g; s/, ?"confusion_matrix" ?:[][0-9., ]*\]//
    s/, ?"metrics" ?: ?\{[^}]*\}//' "$work_directory/body.json")
  require_success "$update_path" --upload-file "$work_directory/delta.safetensors" \
    --header "Layerfair-Base-Version: $version" --header "Layerfair-Evaluation: $evaluation"
fi
cat "$response"
echo
compare_candidate
