# `catena remount --all` handed an ordinary user any file

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A user with a FUSE mount of Catena's type and a user namespace got a readable descriptor of `client.pem` when root ran
`catena remount --all`, as every package upgrade does.

**Found by.** An independent review of security.

**Cause.** The command took a file for a supervisor's key if its link in `/proc/PID/fd` had the key's path. A bind mount can give that path
to any file. The command then opened the file as root, and sent it to her socket.

**Fix.** A file is opened only once `statx` has shown that it is a memory file of the mount's owner. The command also takes no descriptor
from a supervisor, reads the owner only from the kernel's part of the mount's options, and escapes the path and the answer before it prints
them.

**Test.** `test_remount_sends_a_false_supervisor_no_file_of_her_choice` in `testing/regressions/test_remount_security.py`.
