// For test_run.py. Checks that a program whose reads the library serves finds nothing else changed.
// Its arguments are a file whose every word is its own index, and a command that crashes the mount.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (fprintf(stderr, "not so: %s\n", #condition), exit(1)))

enum { WORDS = 1 << 20, BYTES = 8 * WORDS };
static uint64_t words[WORDS];

static int are_right(const uint64_t *found) {
    for (int index = 0; index < WORDS; index++)
        if (found[index] != index) return 0;
    return 1;
}

static int entries(const char *path) {
    DIR *directory = opendir(path);
    int count = 0;
    while (readdir(directory)) count++;
    closedir(directory);
    return count;
}

static int has_window(void) {
    FILE *maps = fopen("/proc/self/maps", "r");
    int is_found = 0;
    for (char line[500]; fgets(line, sizeof line, maps);) is_found |= !!strstr(line, "catena-window");
    fclose(maps);
    return is_found;
}

static void read_all(int file) {
    memset(words, 0, BYTES);
    CHECK(pread(file, words, BYTES, 0) == BYTES && are_right(words));
}

static void read_with_limited_address_space(int file) {
    CHECK(setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30}) == 0);
    read_all(file);
    CHECK(!has_window());
    exit(0);
}

int main(int count, char **arguments) {
    int file = open(arguments[1], O_RDONLY), descriptors = entries("/proc/self/fd"), status;
    int threads = entries("/proc/self/task");
    read_all(file);
    CHECK(has_window());
    CHECK(entries("/proc/self/fd") == descriptors);
    CHECK(entries("/proc/self/task") == threads);

    // Only the kernel can move a shared position together with the read.
    void *c_library = dlopen("libc.so.6", RTLD_NOW);
    CHECK(lseek(file, 0, SEEK_CUR) == 0);
    CHECK(dlsym(RTLD_DEFAULT, "read") == dlsym(c_library, "read"));
    CHECK(dlsym(RTLD_DEFAULT, "readv") == dlsym(c_library, "readv"));

    if (fork() == 0) read_with_limited_address_space(file);
    CHECK(wait(&status) > 0 && status == 0);

    void *pinned = mmap(0, BYTES, PROT_READ, MAP_PRIVATE, file, 0);
    memset(words, 0, BYTES);
    CHECK(pread(open("/proc/self/mem", O_RDONLY), words, BYTES, (off_t)pinned) == BYTES && are_right(words));

    void *moved = mmap(0, BYTES, PROT_READ, MAP_PRIVATE, file, 0);
    void *place = mmap(0, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(syscall(SYS_mremap, moved, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, place) == (long)place);
    CHECK(are_right(place));

    void *kept = mmap(0, BYTES, PROT_READ, MAP_PRIVATE, file, 0);
    CHECK(syscall(SYS_close_range, 3, ~0u, 0) == 0 && system(arguments[2]) == 0);
    CHECK(are_right(kept));
    return 0;
}
