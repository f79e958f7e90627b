// Lays the engine's memory out so that a module and a run each write to few places, and those side by side.
// What a module writes is its snapshot, and what a run writes has to be reset.

#define NURSERY_BYTES (256 * 1024)
// In the place where a block has its number in an arena.
#define IN_NURSERY (JS_ARENA_FREE_NIL - 1)

// Small blocks of all sizes are cut one after another from here, and from the engine's arenas once it is used up.
static struct {
    uint8_t *next, *end;
    JSMallocBlockHeader *freed[JS_ARENA_BLOCK_SIZE_COUNT];
} nursery;

#define NEXT_FREED(block) (*(JSMallocBlockHeader **)(block)->user_data)

static inline void *take_from_nursery(int class, size_t size) {
    JSMallocBlockHeader *block = nursery.freed[class];
    if (block) return nursery.freed[class] = NEXT_FREED(block), block->user_data;
    if (nursery.end - nursery.next < size) return NULL;
    block = (JSMallocBlockHeader *)nursery.next;
    nursery.next += size;
    *block = (JSMallocBlockHeader){.u.block_idx = IN_NURSERY, .block_size_idx = class};
    return block->user_data;
}

static inline bool return_to_nursery(JSMallocBlockHeader *block) {
    if (block->u.block_idx != IN_NURSERY) return false;
    NEXT_FREED(block) = nursery.freed[block->block_size_idx];
    nursery.freed[block->block_size_idx] = block;
    return true;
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

// Uses of the built-in names are no longer counted, and there is room for a program's own.
static void settle_atoms(void) {
    uint32_t end = rt->atom_size;
    while (atom_is_free(rt->atom_array[end - 1])) end--;
    for (uint32_t atom = 1; atom < end; atom++)
        if (!atom_is_free(rt->atom_array[atom])) JS_REF_COUNT(rt->atom_array[atom])++;
    rt->atom_size = end + 1024;
    rt->atom_array = js_realloc_rt(rt, rt->atom_array, rt->atom_size * sizeof *rt->atom_array);
    for (uint32_t atom = end; atom < rt->atom_size; atom++)
        rt->atom_array[atom] = atom_set_free((atom + 1) % rt->atom_size);
    first_counted_atom = rt->atom_free_index = end;
    // Most chains are then empty, so that a search meets no other name.
    JS_ResizeAtomHash(rt, 8192);
}

// Leaves in the table of shapes only those that objects share, which makes it a few cards long.
static void settle_shapes(void) {
    struct list_head *link;
    list_for_each(link, &rt->gc_obj_list) {
        JSObject *object = list_entry(link, JSObject, header.link);
        if (JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT && JS_REF_COUNT(object->shape) == 1)
            js_shape_prepare_update(ctx, object, NULL);
    }
    resize_shape_hash(rt, 32 - clz32(2 * (rt->shape_hash_count + 64)));
}

// The last thing that the build does, so that the nursery lies beyond all that a reset has to look up.
static void lay_out(void) {
    settle_atoms();
    settle_shapes();
    renew_nursery();
}
