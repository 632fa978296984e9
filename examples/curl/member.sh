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
# Once a server machine has been replaced, this script also needs openssl. --release needs flock.
set -euo pipefail

kit_directory=${1:?usage: member.sh KIT_DIRECTORY TRAINING_COMMAND...}
shift
program=("$@")
work_directory=$(mktemp -d)
staged_path=
trap 'rm -rf -- "$work_directory" ${staged_path:+"$staged_path"}' EXIT
response=$work_directory/response
headers=$work_directory/headers
model=$work_directory/model.safetensors
# A header file keeps the credential out of the process list.
echo "Authorization: Bearer $(cat "$kit_directory/credential")" > "$work_directory/authorization"
kit=$(tr -d '[:space:]' < "$kit_directory/kit.json")
server_urls=$(grep -oE '"server_urls":\[("[^"]*",?)*' <<< "$kit" |
  grep -o 'https://[^"]*[^"/]' | sort -R)
mkdir "$work_directory/no-certificates"
# The serials of replaced machines' certificates are kept in the kit or, if it is read-only, at home.
ca_digest=$(sha256sum < "$kit_directory/ca.pem")
state_directory=${XDG_STATE_HOME:-${HOME:-}/.local/state}/layerfair
serials_paths=("$kit_directory/revoked-serials" "$state_directory/revoked-serials-${ca_digest:0:16}")
revoked_serials=$(cat "${serials_paths[@]}" 2> /dev/null || true)

# run_curl trusts only ca.pem, unless the kit says otherwise. Exit status 60 is an unknown CA.
run_curl() {
  # Without --capath, curl also trusts the system's CA directory.
  curl --cacert "$kit_directory/ca.pem" --capath "$work_directory/no-certificates" "$@" && return
  local exit_status=$?
  [[ $exit_status == 60 && $kit == *'"trust_system_certificates":true'* ]] || return $exit_status
  curl "$@"
}

# get_public_key URL prints the key of a certificate that is not revoked. It sends no credential.
get_public_key() {
  local certificate serial address=${1#https://}
  certificate=$(run_curl --silent --connect-timeout "$connect_timeout" --max-time 120 \
    --output /dev/null --write-out '%{certs}' "$1/readyz" 2> /dev/null) ||
    { echo "cannot verify the certificate of $1: curl's exit status is $?" >&2; return 1; }
  if [[ $certificate != *'BEGIN CERTIFICATE'* ]]; then # Before 7.88, curl cannot print it.
    address=${address%%/*}
    [[ $address =~ :[0-9]+$ ]] || address+=:443
    local options=(-no-CApath -CAfile "$kit_directory/ca.pem")
    [[ $kit != *'"trust_system_certificates":true'* ]] || unset 'options[0]'
    certificate=$(timeout 120 openssl s_client -connect "$address" -verify_return_error \
      "${options[@]}" < /dev/null 2> /dev/null) ||
      { echo "cannot read the certificate of $1; install curl 7.88 or later" >&2; return 1; }
  fi
  serial=$(openssl x509 -noout -serial <<< "$certificate" | sed 's/^serial=0*//') || return
  if grep -qixF "$serial" <<< "$revoked_serials"; then
    echo "the certificate of $1 belongs to a replaced machine" >&2
    return 1
  fi
  openssl x509 -noout -pubkey <<< "$certificate"
}

# is_server_response PATH STATUS fails if the last response is a proxy's, such as a sign-in page.
is_server_response() {
  case $2:$1 in
    204:/v1/evaluations/* | 204:*/evaluation)
      # Servers before 0.4.0 send neither this header nor the status's deployment_id.
      grep -qi '^Layerfair-Saved:' "$headers" || [[ $server_status != *'"deployment_id":'* ]]
      ;;
    200:/v1/updates/*) grep -q "\"update_id\": *\"${1##*/}\"" "$response" ;;
    200:/v1/attachments) grep -q '"attachments":' "$response" ;;
    200:/v1/status) grep -q '"published_version":' "$response" ;;
    200:*/model | 200:/v1/release) grep -qi '^Layerfair-Digest:' "$headers" ;;
    4??:*) grep -q "\"status\": *$2, *\"code\":" "$response" ;;
    *) return 1 ;;
  esac
}

# send_request PATH [CURL_OPTION...] prints the HTTP status. Every request is safe to repeat.
send_request() {
  local path=$1 attempt status url refusal= connect_timeout pin_options=()
  shift
  for attempt in {0..9}; do
    connect_timeout=$((3 << (attempt < 4 ? attempt : 4)))
    for url in $server_urls; do
      if [[ $revoked_serials ]]; then
        get_public_key "$url" > "$work_directory/key.pem" || continue
        pin_options=(--pinnedpubkey "$work_directory/key.pem")
      fi
      : > "$response"
      status=$(run_curl --silent --show-error --header "@$work_directory/authorization" \
        --connect-timeout "$connect_timeout" ${pin_options[@]+"${pin_options[@]}"} --speed-limit 1 \
        --speed-time $((120 << attempt / 3)) --output "$response" --dump-header "$headers" \
        --write-out ' %{http_code}' "$@" "$url$path") || continue
      status=${status##* }
      case $status in 408 | 429 | 5??) continue ;; esac
      if is_server_response "$path" "$status"; then
        echo "$status"
        return
      fi
      refusal="HTTP $status: $(head -c 200 "$response")"
    done
    if [[ $refusal ]]; then
      echo "a proxy responded to $path in place of layerfair with $refusal" >&2
      return 1
    fi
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

# choose_writable_path KIT_PATH STATE_PATH prints the first path, unless the kit is read-only.
choose_writable_path() {
  if [[ -w $1 || (! -e $1 && -w $kit_directory) ]]; then echo "$1"; else echo "$2"; fi
}

# read_status sets $server_status, and saves the revocations that it lists.
read_status() {
  local serial path
  require_success /v1/status
  server_status=$(cat "$response")
  path=$(choose_writable_path "${serials_paths[@]}")
  for serial in $(grep -o '"revoked_serials": *\[[^]]*' "$response" | cut -d [ -f 2 | tr ',"' '  '); do
    grep -qxF "$serial" <<< "$revoked_serials" && continue
    revoked_serials+=$'\n'$serial
    # The leading line break ends a line that a power loss has cut.
    { mkdir -p "${path%/*}" && printf '\n%s\n' "$serial" >> "$path" && sync -- "$path" "${path%/*}"; } ||
      echo "cannot save a revoked certificate's serial in $path; set XDG_STATE_HOME" >&2
  done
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

# record_release raises the high-water mark to the last response's release, or exits if that is older.
# It holds a lock until the script exits, so that a slower run cannot overwrite a newer release.
record_release() {
  local number name paths path known_number known_digest
  number=$(get_header Layerfair-Release)
  # The first certificate identifies the deployment. A proxy's CA may follow it.
  name=release-mark-$(sed /-----END/q "$kit_directory/ca.pem" | tr -d '\r' | sha256sum | cut -c -16)
  paths=("$kit_directory/$name" "$state_directory/$name")
  path=$(choose_writable_path "${paths[@]}")
  { mkdir -p "${path%/*}" && exec 9>> "$path"; } ||
    { echo "cannot save the release's number in $path; set XDG_STATE_HOME" >&2; exit 1; }
  flock 9
  read -r known_number known_digest <<< \
    "$(grep -ashxE '[0-9]+ [0-9a-f]{64}' "${paths[@]}" | sort -n | tail -n 1)"
  [[ "$number $digest" != "$known_number $known_digest" ]] || return 0
  if [ "$number" -le "${known_number:-0}" ]; then
    echo "the server offers release $number with digest $digest, but this member has received" \
      "release $known_number with digest $known_digest (recorded in $path)" >&2
    exit 1
  fi
  printf '\n%s\n' "$number $digest" >&9
  sync -- "$path" "${path%/*}"
}

# run_program NAME runs the program on $model, and writes its evaluation with $digest to NAME.json.
run_program() {
  "${program[@]}" "$model" "$work_directory"/{delta.safetensors,evaluation.json}
  tr -d '\r\n' < "$work_directory/evaluation.json" |
    LC_ALL=C sed "s/^[^{]*{/{\"digest\":\"$digest\",/" > "$work_directory/$1.json"
}

# list_attachments [VERSION] prints the name and digest of each file of that version, or the latest.
list_attachments() {
  tr -d ' \r\n' < "$work_directory/attachments.json" | tr '{' '\n' | awk -F '[":,}]+' -v version="${1-}" '
    { split("", field); for (i = 2; i < NF; i += 2) field[$i] = $(i + 1) }
    field["name"] != "" && (version == "" || field["first_version"] <= version + 0) {
      digests[field["name"]] = field["digest"]
    }
    END { for (name in digests) if (digests[name] != "null") print name, digests[name] }'
}

# Evaluate the candidate that awaits this member, if any, and the release that it would replace.
compare_candidate() {
  local pending number name path status changed
  read_status
  pending=$(grep -o '"pending_candidate":{[^}]*}' "$response") || return 0
  number=$(sed -E 's/.*"number":([0-9]+).*/\1/' <<< "$pending")
  echo null > "$work_directory/release.json"
  status=$(send_request /v1/attachments) # Servers before 0.5.0 have no attachments.
  [[ $status == 200 || $status == 404 ]] || { echo "$(cat "$response")" >&2; exit 1; }
  mv "$response" "$work_directory/attachments.json"
  for name in candidate release; do
    path=/v1/candidates/$number/model
    if [[ $name == release ]]; then
      [[ $pending == *'"release_digest":"'* ]] || break
      path=/v1/release
    fi
    status=$(send_request "$path")
    # Anything else means that the candidate has been decided meanwhile.
    [[ $status == 200 && $pending == *"$(get_header Layerfair-Digest)"* ]] || return 0
    changed=$(list_attachments "$(get_header Layerfair-Version)" | grep -vxFf <(list_attachments)) &&
      { echo "no comparison: the $name needs rows that are prepared with another ${changed%% *}." \
        "Comparisons resume once the operator has released a later version" >&2; return 0; }
    save_model
    LAYERFAIR_EVALUATE_ONLY=1 run_program "$name"
  done
  printf '{"candidate":%s,"release":%s}' "$(cat "$work_directory/candidate.json")" \
    "$(cat "$work_directory/release.json")" > "$work_directory/body.json"
  status=$(send_request "/v1/candidates/$number/evaluation" --upload-file "$work_directory/body.json")
  [[ $status == 204 || $status == 410 ]] || { echo "$(cat "$response")" >&2; exit 1; }
}

read_status
if [[ ${1-} == --release ]]; then
  output_path=${2:?usage: member.sh KIT_DIRECTORY --release OUTPUT_FILE}
  require_success /v1/release
  save_model
  record_release
  [[ ! -d $output_path ]] || output_path+=/model.safetensors
  # Across file systems, mv would delete the previous release before it copies.
  staged_path=$output_path.${work_directory##*/}
  cp -- "$model" "$staged_path"
  sync -- "$staged_path"
  mv -- "$staged_path" "$output_path"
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
# A revocation rejects an update while its round is open. A member that is added again owes another.
open_round=$(grep -oE '"open_round": *[0-9]+' <<< "$server_status" | tr -dc 0-9)
attempt_number=1
while grep -q '"state": *"rejected"' "$response" &&
  grep -qE "\"round_number\": *$open_round[,}]" "$response"; do
  update_path=/v1/updates/version-$version-${digest:0:12}-$((++attempt_number))
  status=$(send_request "$update_path")
done
if [[ $status != 200 ]]; then
  run_program body
  require_success "/v1/evaluations/$version" --upload-file "$work_directory/body.json"
  # The whole evaluation is saved, so the header omits the fields that are too large for proxies.
  evaluation=$(LC_ALL=C sed -E 's/[[:space:]]+//g
    s/,"metrics":\{("([^"\\]|\\.)*"|[^"}])*\}//
    s/,"confusion_matrix":\[[^"]*\]//' "$work_directory/body.json")
  require_success "$update_path" --upload-file "$work_directory/delta.safetensors" \
    --header "Layerfair-Base-Version: $version" --header "Layerfair-Evaluation: $evaluation"
fi
cat "$response"
echo
compare_candidate
