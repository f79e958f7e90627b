// Stands in for the cluster's DNS. Each name is a link in the folder $NAMES, to its address. No server is ever asked.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  char link[PATH_MAX], address[64] = {0};
  snprintf(link, sizeof link, "%s/%s", getenv("NAMES"), name);
  if (readlink(link, address, sizeof address - 1) < 0) return EAI_NONAME;
  struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  __typeof__(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
  return next(address, service, &numeric, found);
}
