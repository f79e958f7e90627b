// The engine searches a module's top-level names and exports one by one, so compiling took time as the
// square of their number. build/patches.rs makes each such search start at the first entry that can match.

#include <stdlib.h>

// A shorter list is searched from its start.
#define MANY_NAMES 64

// For one list at a time. A place counts only if that entry has the name, so nothing is ever cleared.
typedef struct {
    const int *owner;
    uint32_t *places;
    uint32_t capacity;
} NameIndex;

static NameIndex index_of_vars, index_of_globals, index_of_closure, index_of_exports, index_of_namespace;

// A list that only grows. `indexed` lies in the list's owner, and starts as zero.
typedef struct {
    const JSAtom *first;
    size_t stride;
    uint32_t count;
    int *indexed;
} NameList;

static JSAtom name_at(NameList list, uint32_t place) {
    return *(const JSAtom *)((const char *)list.first + place * list.stride);
}

// Atoms are numbered densely, except those that are integers, which have the top bit set.
static bool make_room_for(NameIndex *index, JSAtom name) {
    if (name < index->capacity) return true;
    uint32_t capacity = 2 * (name + 1);
    uint32_t *places = name < 1 << 24 ? realloc(index->places, capacity * sizeof *places) : NULL;
    if (places) index->places = places, index->capacity = capacity;
    return places;
}

static uint32_t indexed_place(const NameIndex *index, NameList list, JSAtom name) {
    uint32_t end = *list.indexed, place = name < index->capacity ? index->places[name] : end;
    return place < end && name_at(list, place) == name ? place : end;
}

// No entry before this place has the name.
static int first_place(NameIndex *index, NameList list, JSAtom name) {
    if (index->owner != list.indexed || *list.indexed > list.count) index->owner = list.indexed, *list.indexed = 0;
    for (; *list.indexed < list.count; ++*list.indexed) {
        JSAtom next = name_at(list, *list.indexed);
        if (!make_room_for(index, next)) break;
        index->places[next] = indexed_place(index, list, next);
    }
    return indexed_place(index, list, name);
}

#define FIRST_PLACE(kind, owner, list, count, member, name)                                                     \
    ((owner)->count < MANY_NAMES                                                                                \
         ? 0                                                                                                    \
         : first_place(&index_of_##kind,                                                                        \
                       (NameList){&(owner)->list->member, sizeof *(owner)->list, (owner)->count,                \
                                  (int *)&(owner)->indexed_##kind},                                             \
                       name))

// Only a module's own variables are indexed, or nested functions would keep taking the index from each other.
#define FIRST_VAR(fd, name) ((fd)->is_eval ? FIRST_PLACE(vars, fd, vars, var_count, var_name, name) : 0)
#define FIRST_GLOBAL(fd, name) FIRST_PLACE(globals, fd, global_vars, global_var_count, var_name, name)
// The closure of an `eval` also has entries that stand for any name. A module's has none.
#define FIRST_IN_CLOSURE(fd, name) \
    ((fd)->module ? FIRST_PLACE(closure, fd, closure_var, closure_var_count, var_name, name) : 0)
#define FIRST_EXPORT(m, name) FIRST_PLACE(exports, m, export_entries, export_entries_count, export_name, name)
#define FIRST_IN_NAMESPACE(s, name) FIRST_PLACE(namespace, s, exported_names, exported_names_count, export_name, name)
