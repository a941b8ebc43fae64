# ruff: noqa
# fmt: off
"""CPU a row at both ends of one shaped link, for several ways to hand sealed records to TCP.

    cc -O2 -shared -fPIC hop_ways.c -o ways.so && python hop_ways.py '' '"splice"' '"sendfile"'
"""
import ctypes, fcntl, mmap, os, socket, sys, time, resource, struct, termios
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from ringserve.proof.machines import Network
net = Network(); a, b = net.add("a"), net.add("b"); net.introduce(); net.shape("a", 10e9); net.shape("b", 10e9)
lib = ctypes.CDLL("./ways.so"); ROW = 16512; key = AESGCM(bytes(32)); N = bytes(12)
def rows_memory(size, huge):
    memory = mmap.mmap(-1, size + (-size % (2 << 20)), flags=mmap.MAP_PRIVATE if huge else mmap.MAP_SHARED)
    if huge: memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[:size]
def run(way="send", record=256 << 10, count=4, ring=8 << 20, rows=150, gap=0.012, seconds=1.5, huge=True, huge_rows=False):
    with net.on("b"): l = socket.create_server((b, 0))
    near, far = [], []
    for _ in range(count):
        with net.on("a"): s = socket.socket()
        s.setsockopt(6, socket.TCP_CONGESTION, b"cubic"); s.setsockopt(6, socket.TCP_NODELAY, 1)
        s.connect(l.getsockname()); near.append(s); far.append(l.accept()[0])
    per = rows * ROW // record or 1; r, w = os.pipe()
    src = rows_memory(4 * per * record, huge_rows); src[:] = bytes(len(src))
    if not (pid := os.fork()):
        for s in near: s.close()
        buf = memoryview(mmap.mmap(-1, record + 4096))[:record + 16]; n = 0; src = rows_memory(4 * per * record, huge_rows); src[:] = bytes(len(src)); t = time.thread_time()
        while True:
            s = far[n % count]
            if s.recv_into(buf, 0, socket.MSG_WAITALL) < len(buf): break
            at = n % (4 * per) * record; key.decrypt_into(N, buf, b"", src[at:at + record]); n += 1
        os.write(w, struct.pack("d", time.thread_time() - t)); os._exit(0)
    fd = os.memfd_create("x"); os.ftruncate(fd, ring + (2 << 20))
    m = mmap.mmap(fd, ring + (2 << 20)) if way == "sendfile" else mmap.mmap(-1, ring + (2 << 20), flags=mmap.MAP_PRIVATE)
    if huge: m.madvise(mmap.MADV_HUGEPAGE)
    base = ctypes.addressof(ctypes.c_char.from_buffer(m)); skip = -base % (2 << 20); v = memoryview(m); v[:] = bytes(len(v))
    p = os.pipe(); fcntl.fcntl(p[0], fcntl.F_SETPIPE_SZ, 1 << 20); P = (ctypes.c_int * 2)(*p)
    src[:] = bytes(len(src)); n = place = 0; began = time.monotonic(); t = time.thread_time()
    while time.monotonic() < began + seconds:
        for _ in range(per):
            size = record + 16; s = near[n % count]; at = n % (4 * per) * record
            if way == "send" or place + size > ring: place = 0
            out = v[skip + place:skip + place + size]; key.encrypt_into(N, src[at:at + record], b"", out)
            if way == "send": s.sendall(out)
            elif way == "splice": assert not lib.lend(P, s.fileno(), ctypes.c_void_p(base + skip + place), ctypes.c_long(size))
            else:
                done = 0
                while done < size: done += os.sendfile(s.fileno(), fd, skip + place + done, size - done)
            place += size + -size % 4096; n += 1
        if gap: time.sleep(gap)
    t = time.thread_time() - t; took = time.monotonic() - began
    for s in near: s.shutdown(1)
    (u,) = struct.unpack("d", os.read(r, 8)); os.waitpid(pid, 0); k = 1e6 / (n * record / ROW)
    return f"send {t*k:5.2f} recv {u*k:5.2f} sum {(t+u)*k:5.2f} rows/s {1e6/k/took:6.0f}"
for _ in range(2):
  for text in sys.argv[1:]: print(f"{text:50}", eval(f"run({text})"), flush=True)
