// Preloaded into a node, this keeps in the folder $SYNCED_TO what its syncs have made durable, by the number of each inode.
// `N` has a file's bytes, or a folder's entries as lines of inode and name. `N.link` is a hard link to a file, which keeps
// its number from being used again and lets its deletion be undone.
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

// Returns the inode's number, or 0 if it has been deleted.
static ino_t pin(int fd) {
  char from[PATH_MAX], to[PATH_MAX];
  struct stat status;
  if (fstat(fd, &status)) abort();
  sprintf(from, "/proc/self/fd/%d", fd);
  sprintf(to, "%s/%lu.link", getenv("SYNCED_TO"), status.st_ino);
  int is_pinned = S_ISDIR(status.st_mode) || !linkat(AT_FDCWD, from, AT_FDCWD, to, AT_SYMLINK_FOLLOW) || errno == EEXIST;
  return is_pinned ? status.st_ino : 0;
}

static void list(const char *path, int out) {
  DIR *folder = opendir(path);
  for (struct dirent *entry; (entry = readdir(folder));) {
    if (entry->d_name[0] == '.') continue;
    int fd = openat(dirfd(folder), entry->d_name, O_PATH);
    ino_t inode = fd < 0 ? 0 : pin(fd);
    close(fd);
    if (inode) {
      dprintf(out, "%lu %s\n", inode, entry->d_name);
    } else {
      // It has been renamed or deleted meanwhile.
      rewinddir(folder);
      if (ftruncate(out, 0) || lseek(out, 0, SEEK_SET)) abort();
    }
  }
  closedir(folder);
}

static void copy(const char *path, int out) {
  int in = open(path, O_RDONLY);
  for (ssize_t sent; (sent = sendfile(out, in, NULL, 1 << 30));) assert(sent > 0);
  close(in);
}

int fsync(int fd) {
  char from[PATH_MAX], draft[PATH_MAX], to[PATH_MAX];
  struct stat status;
  pthread_mutex_lock(&lock);
  if (fstat(fd, &status)) abort();
  sprintf(from, "/proc/self/fd/%d", fd);
  sprintf(draft, "%s/draft", getenv("SYNCED_TO"));
  sprintf(to, "%s/%lu", getenv("SYNCED_TO"), pin(fd));
  int out = creat(draft, 0600);
  (S_ISDIR(status.st_mode) ? list : copy)(from, out);
  if (close(out) || rename(draft, to)) abort();
  pthread_mutex_unlock(&lock);
  return 0;
}

int fdatasync(int fd) { return fsync(fd); }
