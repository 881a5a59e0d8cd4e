"""Runs a command to which the kernel refuses `O_TMPFILE`, as it does on NFS."""

import ctypes
import errno
import os
import platform
import struct
import sys

LOAD, IF_EQUAL, IF_ANY_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
REFUSE, ALLOW = 0x0005_0000 | errno.EOPNOTSUPP, 0x7FFF_0000
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, FILTER = 22, 38, 2
# The numbers of `open` and `openat`, each with the place of its flags among its arguments.
CALLS = {"x86_64": {2: 1, 257: 2}, "aarch64": {56: 2}}[platform.machine()]

steps = []
for call, place in CALLS.items():
    steps += [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 3, call), (LOAD, 0, 0, 16 + 8 * place)]
    steps += [(IF_ANY_BIT, 0, 1, os.O_TMPFILE & ~os.O_DIRECTORY), (RETURN, 0, 0, REFUSE)]
steps.append((RETURN, 0, 0, ALLOW))
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert prctl(PR_SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
