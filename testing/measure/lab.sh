# What the measuring shell scripts share. Set `catena` to the binary and `lab` to a new directory, then source this.

# Usage: start_lab [FLAG...]    Stops and deletes the lab when the script ends, after calling `before_exit` if it exists.
start_lab() {
    trap '! declare -F before_exit >/dev/null || before_exit || true
          "$catena" lab down "$lab" >/dev/null && rm -rf --one-file-system "$lab"' EXIT
    "$catena" lab up "$lab" "$@"
}
