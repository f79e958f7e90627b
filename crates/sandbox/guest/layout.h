// Lays the engine's memory out so that a module and a run each write to few places, and those side by side.
// What a module writes is its snapshot, and what a run writes has to be reset.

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
    mark_loaded_objects();
    renew_nursery();
}
