// Replaces the parts of wasi-libc that do not suit a memory which is reset and used again.

#include <stddef.h>
#include <stdint.h>

#define PAGE 65536
// A scan may read this far beyond the end of its block.
#define READ_AHEAD 32
// The bulk instructions call into the host, which pays only for longer ranges.
#define BULK_BYTES 256
#define BULK __attribute__((target("bulk-memory"), noinline))

typedef char Wide __attribute__((vector_size(16), aligned(1), may_alias));
typedef uint64_t Long __attribute__((aligned(1), may_alias));
typedef uint32_t Word __attribute__((aligned(1), may_alias));

extern char __heap_base;
static uintptr_t heap_end;

// The end of the heap lives in memory, so a reset takes it back although a memory cannot shrink.
void *sbrk(intptr_t increment) {
    if (!heap_end) heap_end = ((uintptr_t)&__heap_base + PAGE - 1) & -PAGE;
    uintptr_t start = heap_end;
    uint64_t pages = ((uint64_t)start + (uintptr_t)increment + READ_AHEAD + PAGE - 1) / PAGE;
    size_t present = __builtin_wasm_memory_size(0);
    if (pages > present && __builtin_wasm_memory_grow(0, pages - present) == SIZE_MAX) __builtin_trap();
    heap_end += increment;
    return (void *)start;
}

BULK static void *bulk_move(void *to, const void *from, size_t n) { return __builtin_memmove(to, from, n); }
BULK static void *bulk_fill(void *to, int byte, size_t n) { return __builtin_memset(to, byte, n); }

// Covers n bytes with two moves that may overlap, both read before either is written.
#define MOVE_ENDS(Type) \
    do { \
        Type head = *(const Type *)from, tail = *(const Type *)(from + n - sizeof(Type)); \
        *(Type *)to = head; \
        *(Type *)(to + n - sizeof(Type)) = tail; \
    } while (0)

static inline __attribute__((always_inline)) void *move(char *to, const char *from, size_t n) {
    if (n > 32) {
        if (n > BULK_BYTES || (uintptr_t)to - (uintptr_t)from < n) return bulk_move(to, from, n);
        Wide tail = *(const Wide *)(from + n - 16);
        for (size_t at = 0; at < n - 16; at += 16) *(Wide *)(to + at) = *(const Wide *)(from + at);
        *(Wide *)(to + n - 16) = tail;
    } else if (n >= 16) {
        MOVE_ENDS(Wide);
    } else if (n >= 8) {
        MOVE_ENDS(Long);
    } else if (n >= 4) {
        MOVE_ENDS(Word);
    } else if (n > 0) {
        char middle = from[n / 2];
        MOVE_ENDS(char);
        to[n / 2] = middle;
    }
    return to;
}

void *memmove(void *to, const void *from, size_t n) { return move(to, from, n); }
void *memcpy(void *to, const void *from, size_t n) { return move(to, from, n); }

void *memset(void *start, int byte, size_t n) {
    if (n > BULK_BYTES) return bulk_fill(start, byte, n);
    char *to = start;
    for (; n >= 16; n -= 16, to += 16) *(Wide *)to = (Wide){0} + (char)byte;
    while (n--) *to++ = byte;
    return start;
}

int memcmp(const void *left, const void *right, size_t n) {
    const uint8_t *a = left, *b = right;
    while (n >= 8 && *(const Long *)a == *(const Long *)b) a += 8, b += 8, n -= 8;
    for (; n > 0; a++, b++, n--)
        if (*a != *b) return *a - *b;
    return 0;
}

void *memchr(const void *start, int byte, size_t n) {
    const char *at = start;
    for (; n >= 16; at += 16, n -= 16) {
        int found = __builtin_wasm_bitmask_i8x16(*(const Wide *)at == (char)byte);
        if (found) return (void *)(at + __builtin_ctz(found));
    }
    for (; n > 0; at++, n--)
        if (*at == (char)byte) return (void *)at;
    return NULL;
}
