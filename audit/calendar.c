// Preloaded, it gives each node a calendar of its own: the machine's, plus that node's number of seconds in the file $CALENDARS.
// The kernel's stamps on datagrams go with it, as they would on a server whose calendar was set.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

static volatile long *ahead;

// Only `keel node --config FOLDER/nN.toml` is a node.
__attribute__((constructor)) static void start(int count, char **words) {
    int node;
    if (count == 4 && !strcmp(words[1], "node") && sscanf(basename(words[3]), "n%d.toml", &node) == 1)
        ahead = (long *)mmap(0, 4096, PROT_READ, MAP_SHARED, open(getenv("CALENDARS"), O_RDONLY | O_CLOEXEC), 0) + node;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static typeof(clock_gettime) *real;
    int result = (real = real ?: dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
    if (ahead && clock == CLOCK_REALTIME) time->tv_sec += *ahead;
    return result;
}

int recvmmsg(int socket, struct mmsghdr *messages, unsigned room, int flags, struct timespec *timeout) {
    static typeof(recvmmsg) *real;
    int count = (real = real ?: dlsym(RTLD_NEXT, "recvmmsg"))(socket, messages, room, flags, timeout);
    for (int n = 0; ahead && n < count; n++)
        for (struct cmsghdr *part = CMSG_FIRSTHDR(&messages[n].msg_hdr); part; part = CMSG_NXTHDR(&messages[n].msg_hdr, part))
            if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_TIMESTAMPNS) ((struct timespec *)CMSG_DATA(part))->tv_sec += *ahead;
    return count;
}
