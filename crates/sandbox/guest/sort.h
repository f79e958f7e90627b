// Sorting, with the comparisons that V8 makes and in their order. The language leaves the result open for a comparator
// that contradicts itself, as `a < b ? -1 : 1` does for ties, and programs rely on what V8 gives then.
//
// For arrays that is Tim Peters's merge sort, and for typed arrays a plain one. Once a comparator has thrown, all
// items count as equal. Whatever it answers, no item is lost or doubled.

#define GALLOP_WINS 7
// Each waiting run is longer than the next two together, so these hold more than memory does.
#define WAITING_RUNS 48

typedef struct { ValueSlot *items; int count; } Run;

typedef struct {
    struct array_sort_context *order;
    ValueSlot *spare;
    int wins_to_gallop, depth;
    Run runs[WAITING_RUNS];
} Sorter;

static bool is_less(Sorter *sorter, const ValueSlot *a, const ValueSlot *b) {
    return js_array_cmp_generic(a, b, sorter->order) < 0;
}

// Gives the length of the first stretch that rises, or that falls strictly and so can be turned round.
static int find_run(Sorter *sorter, ValueSlot *items, int count) {
    if (count < 2) return count;
    bool falls = is_less(sorter, items + 1, items);
    int length = 2;
    while (length < count && is_less(sorter, items + length, items + length - 1) == falls) length++;
    for (ValueSlot *low = items, *high = items + length - 1; falls && low < high; low++, high--) {
        ValueSlot item = *low;
        *low = *high, *high = item;
    }
    return length;
}

static void extend_run(Sorter *sorter, Run *run) {
    ValueSlot item = run->items[run->count];
    int low = 0, high = run->count;
    while (low < high) {
        int middle = (low + high) / 2;
        if (is_less(sorter, &item, run->items + middle)) high = middle;
        else low = middle + 1;
    }
    memmove(run->items + low + 1, run->items + low, (run->count++ - low) * sizeof item);
    run->items[low] = item;
}

// `key` is of the other run in a merge. Ties go to the left one.
static bool precedes(Sorter *sorter, const ValueSlot *item, bool is_left, const ValueSlot *key) {
    return is_left ? !is_less(sorter, key, item) : is_less(sorter, item, key);
}

// How many items at one end of a run lie on that side of `key`. It doubles its steps, and then halves them.
static int gallop(Sorter *sorter, Run run, bool is_left, const ValueSlot *key, bool from_end) {
    int passed = 0, probe = 0;
    while (probe < run.count &&
           precedes(sorter, run.items + (from_end ? run.count - 1 - probe : probe), is_left, key) != from_end)
        passed = probe + 1, probe = 2 * probe + 1;
    probe = min_int(probe, run.count);
    int low = from_end ? run.count - probe : passed, high = from_end ? run.count - passed : probe;
    while (low < high) {
        int middle = (low + high) / 2;
        if (precedes(sorter, run.items + middle, is_left, key)) low = middle + 1;
        else high = middle;
    }
    return from_end ? run.count - low : low;
}

static inline ValueSlot *next_of(const Run *run, bool from_end) { return run->items + (from_end ? run->count - 1 : 0); }

static inline ValueSlot *cut(Run *run, int count, bool from_end) {
    run->count -= count;
    return from_end ? run->items + run->count : (run->items += count) - count;
}

static void merge_runs(Sorter *sorter, Run left, Run right) {
    // Both ends may be in place already.
    cut(&left, gallop(sorter, left, true, right.items, false), false);
    if (left.count == 0) return;
    cut(&right, gallop(sorter, right, false, next_of(&left, true), true), true);
    if (right.count == 0) return;

    // The shorter run moves aside, and the merge starts at the end that this frees. The item that it would
    // give last is known to come last, and the other run's first to come first.
    bool from_end = left.count > right.count;
    Run target = {left.items, left.count + right.count};
    Run *aside = from_end ? &right : &left, *staying = from_end ? &left : &right;
    aside->items = memcpy(sorter->spare, aside->items, aside->count * sizeof(ValueSlot));
    // Moves items to the target, and says whether any are left to compare.
#define TAKE(run, items) \
    (memmove(cut(&target, items, from_end), cut(run, items, from_end), (items) * sizeof(ValueSlot)), \
     aside->count > 1 && staying->count > 0)
    int left_wins = 0, right_wins = 0;
    for (bool goes_on = TAKE(staying, 1); goes_on;) {
        if (max_int(left_wins, right_wins) < sorter->wins_to_gallop) {
            if (is_less(sorter, next_of(&right, from_end), next_of(&left, from_end)) == from_end)
                left_wins++, right_wins = 0, goes_on = TAKE(&left, 1);
            else right_wins++, left_wins = 0, goes_on = TAKE(&right, 1);
            continue;
        }
        // Galloping starts sooner for each round in which it pays, and later once it has not.
        sorter->wins_to_gallop++;
        do {
            sorter->wins_to_gallop = max_int(sorter->wins_to_gallop - 1, 1);
            left_wins = gallop(sorter, left, true, next_of(&right, from_end), from_end);
            if (!(goes_on = TAKE(&left, left_wins) && TAKE(&right, 1))) break;
            right_wins = gallop(sorter, right, false, next_of(&left, from_end), from_end);
            goes_on = TAKE(&right, right_wins) && TAKE(&left, 1);
        } while (goes_on && max_int(left_wins, right_wins) >= GALLOP_WINS);
        sorter->wins_to_gallop += goes_on;
        left_wins = right_wins = 0;
    }
    int rests[] = {staying->count, aside->count};
    (void)TAKE(staying, rests[0]), (void)TAKE(aside, rests[1]);
#undef TAKE
}

static bool is_too_short(const Sorter *sorter, int at) {
    return at >= 0 && sorter->runs[at].count <= sorter->runs[at + 1].count + sorter->runs[at + 2].count;
}

// Merges the latest runs until their lengths fall fast enough, or at the end all of them.
static void settle_runs(Sorter *sorter, bool is_end) {
    for (Run *runs = sorter->runs; sorter->depth > 1;) {
        int at = sorter->depth - 2;
        if (is_end || is_too_short(sorter, at - 1) || is_too_short(sorter, at - 2))
            at -= at > 0 && runs[at - 1].count < runs[at + 1].count;
        else if (runs[at].count > runs[at + 1].count) return;
        merge_runs(sorter, runs[at], runs[at + 1]);
        runs[at].count += runs[at + 1].count;
        runs[at + 1] = runs[--sorter->depth];
    }
}

static void sort_slots(ValueSlot *items, int count, struct array_sort_context *order) {
    NEST(128);
    // Runs of this length are a power of two in number, or just fewer.
    int shortest = count;
    for (int shift = 0; count >> shift >= 64; shift++) shortest = (shortest + 1) / 2;
    Sorter sorter;
    // See hot/depth.h.
    rt->current_stack_frame->depth += sizeof sorter;
    sorter.order = order, sorter.spare = NULL, sorter.wins_to_gallop = GALLOP_WINS, sorter.depth = 0;
    if (shortest < count && !(sorter.spare = js_malloc(ctx, count / 2 * sizeof *items))) order->exception = true;
    for (int done = 0; done < count && !order->exception;) {
        Run run = {items + done, find_run(&sorter, items + done, count - done)};
        while (run.count < min_int(shortest, count - done)) extend_run(&sorter, &run);
        sorter.runs[sorter.depth++] = run;
        done += run.count;
        settle_runs(&sorter, false);
    }
    settle_runs(&sorter, true);
    js_free(ctx, sorter.spare);
}

// Both start with the same items.
static void sort_by_halves(JSValue *target, JSValue *source, int count, struct array_sort_context *order) {
    NEST(32);
    if (count < 2) return;
    int middle = count / 2;
    sort_by_halves(source, target, middle, order);
    sort_by_halves(source + middle, target + middle, count - middle, order);
    for (int left = 0, right = middle, at = 0; at < count; at++) {
        bool is_left = right == count ||
            (left < middle && js_array_cmp_generic(&(ValueSlot){source[left]}, &(ValueSlot){source[right]}, order) <= 0);
        target[at] = source[is_left ? left++ : right++];
    }
}

// It works on a copy, since the comparator may change the array.
static JSValue sort_typed_array(JSValueConst array, int count, JSValueConst comparator) {
    struct array_sort_context order = {.ctx = ctx, .has_method = true, .method = comparator};
    JSValue *items = js_calloc(ctx, count, 2 * sizeof *items);
    if (!items) return JS_EXCEPTION;
    for (int at = 0; at < count; at++) items[count + at] = items[at] = checked(JS_GetPropertyUint32(ctx, array, at));
    sort_by_halves(items, items + count, count, &order);
    for (int at = 0; at < count; at++) {
        if (order.exception) JS_FreeValue(ctx, items[at]);
        else order.exception = JS_SetPropertyUint32(ctx, array, at, items[at]) < 0;
    }
    js_free(ctx, items);
    return order.exception ? JS_EXCEPTION : js_dup(array);
}
