# Runs commands side by side, each within a time limit. bin/test sources it. Not a command itself.
# shellcheck shell=bash

job_limit_seconds=${SEMEL_JOB_LIMIT_SECONDS:-1200}
run_limit_seconds=${SEMEL_RUN_LIMIT_SECONDS:-2400}
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
logs=$(mktemp -d)

# Prints a process and all that descend from it.
process_tree() {
  local child
  echo "$1"
  for child in $(pgrep -P "$1"); do process_tree "$child"; done
}

# Prints the command line of each process, and the stacks of each JVM.
describe_processes() {
  local pid
  for pid; do
    {
      ps -o pid=,stat=,etime=,time=,args= -p "$pid" | cut -c1-300
      # A paused JVM does not answer. This dump has virtual threads too.
      if [[ $(ps -o comm= -p "$pid") == *java ]]; then
        timeout 30 "$JAVA_HOME/bin/jcmd" "$pid" Thread.dump_to_file "$logs/$pid.stacks" >/dev/null
        cat "$logs/$pid.stacks"
      fi
    } >"$logs/$pid.process" 2>&1 &
  done
  wait
  for pid; do cat "$logs/$pid.process"; done
}

# within SECONDS COMMAND...
# If the command runs longer, this describes and kills it and its descendants, and returns 124.
within() {
  local end=$((SECONDS + $1)) pid tree
  "${@:2}" &
  pid=$!
  while kill -0 $pid 2>/dev/null && ((SECONDS < end)); do sleep 0.2; done
  if kill -0 $pid 2>/dev/null; then
    echo "Not done after $1 s. Its processes:"
    tree=$(process_tree $pid)
    # shellcheck disable=SC2086
    (describe_processes $tree) || true
    # shellcheck disable=SC2086
    kill -KILL $tree 2>/dev/null
    return 124
  fi
  wait $pid
}

# job NAME COMMAND...
# Starts a command once fewer than one runs for every five cores. Its output comes at its end.
job() {
  while (($(jobs -pr | wc -l) > cores / 5)); do sleep 0.5; done
  local log=$logs/${1//\//-} start=$SECONDS left=$((run_limit_seconds - SECONDS))
  if ((left <= 0)); then
    echo "$1 FAILED: the run's $run_limit_seconds s were over before its turn" | tee -a "$logs/verdicts"
    return
  fi
  echo "$1 started"
  (
    verdict=passed
    within $((left < job_limit_seconds ? left : job_limit_seconds)) "${@:2}" >"$log" 2>&1 </dev/null || verdict=FAILED
    cat "$log"
    echo "$1 $verdict in $((SECONDS - start)) s" | tee -a "$logs/verdicts"
  ) &
}

# Waits for every job, prints their verdicts, and fails if one has.
report_jobs() {
  wait
  local verdicts
  verdicts=$(cat "$logs/verdicts")
  rm -r "$logs"
  printf '\n%s\n' "$verdicts"
  [[ $verdicts != *FAILED* ]] || fail "Something failed. Its output ends with the same line above."
  echo "All passed in $SECONDS s."
}
