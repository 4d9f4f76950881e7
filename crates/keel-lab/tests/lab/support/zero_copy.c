// Preloaded, this has every AF_XDP socket claim zero copy, which no veth has. While the link is down, frames then wait in the
// socket's ring, as they do with Intel's drivers. Those drivers would spin without XDP_USE_NEED_WAKEUP, so that is required.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/if_xdp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int getsockopt(int socket, int level, int name, void *value, socklen_t *len) {
    int outcome = syscall(SYS_getsockopt, socket, level, name, value, len);
    if (outcome == 0 && level == SOL_XDP && name == XDP_OPTIONS) ((struct xdp_options *)value)->flags |= XDP_OPTIONS_ZEROCOPY;
    return outcome;
}

int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t len) {
    const struct sockaddr_xdp *xdp = (const void *)address.__sockaddr__;
    if (xdp->sxdp_family != AF_XDP || xdp->sxdp_flags & XDP_USE_NEED_WAKEUP) return syscall(SYS_bind, socket, xdp, len);
    errno = EINVAL;
    return -1;
}
