// Plays the disk under the folder $DISK. While that has a file "armed", its syncs from $FAIL_FROM to $FAIL_TO fail.
//
// With $PLATTER, a sync that succeeds copies its file there, which is all that a loss of power leaves, and power is lost
// at the first sync after the failures. As on Linux, one that fails marks the pages clean, so repeating it writes nothing.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int synced(const char *name, int fd) {
    static struct content { ssize_t size; char bytes[1 << 18]; } clean[2], now;
    static int count;
    const char *disk = getenv("DISK"), *platter = getenv("PLATTER");
    int (*real)(int) = dlsym(RTLD_NEXT, name);
    char path[4096], file[4096] = "";
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (readlink(path, file, sizeof file - 1) < 0 || strncmp(file, disk, strlen(disk))) return real(fd);

    if (platter) {
        struct content *before = &clean[strstr(file, "-journal") != NULL];
        now.size = pread(fd, now.bytes, sizeof now.bytes, 0);
        if (now.size < 0 || (now.size == before->size && !memcmp(now.bytes, before->bytes, now.size))) return 0;
        *before = now;
    }
    snprintf(path, sizeof path, "%s/armed", disk);
    if (access(path, F_OK) == 0 && ++count >= atoi(getenv("FAIL_FROM"))) {
        if (count <= atoi(getenv("FAIL_TO"))) return errno = EIO, -1;
        if (platter) raise(SIGKILL);
    }
    if (!platter) return real(fd);

    snprintf(path, sizeof path, "%s%s", platter, strrchr(file, '/'));
    int out = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    if (write(out, now.bytes, now.size) != now.size) abort();
    return close(out);
}

int fsync(int fd) { return synced("fsync", fd); }
int fdatasync(int fd) { return synced("fdatasync", fd); }
