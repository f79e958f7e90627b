// Taking and giving back small blocks. They are cut one after another from a nursery, and come from the engine's
// arenas only once that is used up. The engine counts the nursery as a whole, and none of its blocks.

#define NURSERY_BYTES (256 * 1024)
// A run can add this many pieces. What is freed in them serves only blocks of its size, so they are few.
#define MORE_PIECES 24
#define PIECE_BYTES (64 * 1024)
// In the place where a block has its number in an arena.
#define IN_NURSERY (JS_ARENA_FREE_NIL - 1)
#define SMALL_BYTES (JS_ARENA_MAX_SMALL_SIZE - sizeof(JSMallocBlockHeader))

static struct {
    uint8_t *next, *end;
    JSMallocBlockHeader *freed[JS_ARENA_BLOCK_SIZE_COUNT];
    int pieces_left;
} nursery;

#define NEXT_FREED(block) (*(JSMallocBlockHeader **)(block)->user_data)

static no_inline void *take_elsewhere(size_t size) {
    if (size - 1 >= SMALL_BYTES || nursery.pieces_left == 0) return engine_js_malloc_rt(rt, size);
    nursery.pieces_left--;
    nursery.end = (nursery.next = engine_js_malloc_rt(rt, PIECE_BYTES)) + PIECE_BYTES;
    return js_malloc_rt(rt, size);
}

// NULL only if the size is zero or absurd, since the run ends when its memory is used up.
INLINE void *take_block(size_t size) {
    if (unlikely(size - 1 >= SMALL_BYTES)) return take_elsewhere(size);
    int class = size <= 120 ? (size - 1) / 8 : arena_get_size_index(size + sizeof(JSMallocBlockHeader));
    JSMallocBlockHeader *block = nursery.freed[class];
    if (block) return nursery.freed[class] = NEXT_FREED(block), block->user_data;
    block = (JSMallocBlockHeader *)nursery.next;
    uint8_t *next = nursery.next + arena_block_sizes[class];
    if (unlikely(next > nursery.end)) return take_elsewhere(size);
    nursery.next = next;
    *block = (JSMallocBlockHeader){.u.block_idx = IN_NURSERY, .block_size_idx = class};
    return block->user_data;
}

INLINE void give_block(void *data) {
    if (!data) return;
    JSMallocBlockHeader *block = js_rc(data);
    note_bytes_held();
    if (block->u.block_idx != JS_ARENA_FREE_NIL) poison(data, arena_block_sizes[block->block_size_idx] - sizeof *block);
    if (unlikely(block->u.block_idx != IN_NURSERY)) return engine_js_free_rt(rt, data);
    JSMallocBlockHeader **freed = &nursery.freed[block->block_size_idx];
    NEXT_FREED(block) = *freed;
    *freed = block;
}

void *js_malloc_rt(JSRuntime *runtime, size_t size) { return take_block(size); }

void js_free_rt(JSRuntime *runtime, void *data) { give_block(data); }

void *js_calloc_rt(JSRuntime *runtime, size_t count, size_t size) {
    if ((uint64_t)count * size - 1 >= SMALL_BYTES) return engine_js_calloc_rt(runtime, count, size);
    return memset(js_malloc_rt(runtime, count * size), 0, count * size);
}

void *js_realloc_rt(JSRuntime *runtime, void *data, size_t size) {
    if (!data) return take_block(size);
    JSMallocBlockHeader *block = js_rc(data);
    if (block->u.block_idx != IN_NURSERY || size == 0) return engine_js_realloc_rt(runtime, data, size);
    size_t held = arena_block_sizes[block->block_size_idx] - sizeof *block;
    if (size <= held) return data;
    void *moved = take_block(size);
    if (!moved) return NULL;
    JS_GC_TYPE(moved) = block->gc_obj_type, JS_GC_MARK(moved) = block->mark, JS_REF_COUNT(moved) = block->ref_count;
    memcpy(moved, data, held);
    give_block(data);
    return moved;
}

// Leaves at least half a nursery, in one piece. The blocks that were freed become zeros, which no snapshot holds.
static void renew_nursery(void) {
    for (int class = 0; class < JS_ARENA_BLOCK_SIZE_COUNT; class++) {
        for (JSMallocBlockHeader *block; (block = nursery.freed[class]);) {
            nursery.freed[class] = NEXT_FREED(block);
            memset(block, 0, arena_block_sizes[class]);
        }
    }
    if (nursery.end - nursery.next < NURSERY_BYTES / 2)
        nursery.end = (nursery.next = sbrk(NURSERY_BYTES)) + NURSERY_BYTES;
}
