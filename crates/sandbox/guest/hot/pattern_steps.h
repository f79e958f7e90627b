// Describes a regular expression's bytecode to the host, as steps that name stencils.

// Finding what a path can start with follows this many instructions.
#define MOST_FOLLOWED 200
#define MOST_PATTERN_BYTES (64 * 1024)
#define MOST_PATTERN_INSTRUCTIONS 3000

typedef struct { uint8_t has[SET_BYTES]; } Set;

typedef struct {
    const uint8_t *code, *end;
    int width, groups, looks;
    bool is_unicode;
} Pattern;

// Labels are twice an offset in the bytecode. The odd ones are within an instruction's steps.
#define LABEL(at) (2 * ((at) - it->code) + 2)
#define NO_MATCH 1
#define MATCH(name, ...) put_step((Step){.kind = StepApply, .stencil = stencil_##name, __VA_ARGS__})

static void put_label(uint32_t label) { put_step((Step){.kind = StepLabel, .detail = label}); }

static const uint8_t *past(const uint8_t *at) {
    int size = reopcode_info[*at].size;
    switch (*at) {
    case REOP_range: case REOP_range_i: return at + size + 4 * get_u16(at + 1);
    case REOP_range32: case REOP_range32_i: return at + size + 8 * get_u16(at + 1);
    case REOP_back_reference ... REOP_backward_back_reference_i: return at + size + at[1];
    default: return at + size;
    }
}

INLINE bool is_test(int op) { return (op >= REOP_char && op <= REOP_not_space) || (op >= REOP_range && op <= REOP_range32_i); }

// NULL if the instruction does not jump.
static const uint8_t *destination(const uint8_t *at) {
    bool jumps = (*at >= REOP_goto && *at <= REOP_split_next_first) || (*at >= REOP_loop && *at <= REOP_loop_check_adv_split_next_first) ||
        *at == REOP_lookahead || *at == REOP_negative_lookahead;
    return jumps ? past(at) + (int32_t)get_u32(past(at) - 4) : NULL;
}

// Whether the test accepts every unit beyond Latin-1, or none. Neither is always safe to say no to.
static bool accepts_all_others(const uint8_t *test) {
    return *test == REOP_any || (*test == REOP_range && get_u16(past(test) - 4) <= OTHER_UNITS && get_u16(past(test) - 2) == 0xffff);
}

static bool accepts_no_others(const uint8_t *test) {
    return (*test == REOP_char || *test == REOP_range) && get_u16(past(test) - 2) < OTHER_UNITS;
}

static void add_test(const Pattern *it, const uint8_t *test, Set *set) {
    for (int unit = 0; unit < OTHER_UNITS; unit++) set->has[unit] |= accepts(test, unit, it->is_unicode);
    set->has[OTHER_UNITS] |= it->width != Narrow && !accepts_no_others(test);
}

// Adds all that can be next in the text if the path from here is to match. False if it may be anything.
static bool add_firsts(const Pattern *it, const uint8_t *at, Set *set, const uint8_t **seen, int *count) {
    for (;; at = past(at)) {
        for (int i = 0; i < *count; i++)
            if (seen[i] == at) return true;
        if (*count == MOST_FOLLOWED) return false;
        seen[(*count)++] = at;
        if (is_test(*at)) return add_test(it, at, set), true;
        switch (*at) {
        case REOP_line_end_m: set->has['\n'] = set->has['\r'] = set->has[OTHER_UNITS] = true; // and on
        case REOP_line_end: return set->has[TEXT_END] = true;
        case REOP_goto: case REOP_lookahead: case REOP_negative_lookahead: return add_firsts(it, destination(at), set, seen, count);
        case REOP_match ... REOP_negative_lookahead_match: case REOP_back_reference ... REOP_backward_back_reference_i: case REOP_prev: return false;
        default:
            if (destination(at) && !add_firsts(it, destination(at), set, seen, count)) return false;
        }
    }
}

static bool firsts_of(const Pattern *it, const uint8_t *at, Set *set) {
    const uint8_t *seen[MOST_FOLLOWED];
    return *set = (Set){0}, add_firsts(it, at, set, seen, &(int){0});
}

// Gives the address of an equal set that lasts.
static uint32_t keep_set(const Set *set) {
    static struct Kept { struct Kept *next; Set set; } *first;
    struct Kept *kept = first;
    while (kept && memcmp(&kept->set, set, sizeof *set)) kept = kept->next;
    if (!kept) *(kept = js_malloc_rt(rt, sizeof *kept)) = (struct Kept){first, *set}, first = kept;
    return (uintptr_t)&kept->set;
}

static uint32_t kept_firsts(const Pattern *it, const uint8_t *at) {
    Set set;
    return firsts_of(it, at, &set) ? keep_set(&set) : 0;
}

static void describe_set(const Pattern *it, const uint8_t *test, const void *stencil) {
    Set set = {0};
    add_test(it, test, &set);
    put_step((Step){.kind = StepApply, .stencil = stencil, .detail = keep_set(&set), .operand = accepts_all_others(test) ? 0 : (uintptr_t)test});
}

// A greedy `x*`, with the path from `follower` after it.
static void describe_star(const Pattern *it, const uint8_t *split, const uint8_t *test, const uint8_t *follower) {
    Set own = {0}, next;
    add_test(it, test, &own);
    bool gives_back = !firsts_of(it, follower, &next);
    for (int unit = 0; unit < SET_BYTES; unit++) gives_back |= own.has[unit] & next.has[unit];
    if (gives_back) MATCH(note_least);
    describe_set(it, test, stencil_match_all);
    if (gives_back) put_label(LABEL(split) + 1), MATCH(give_back, .detail = kept_firsts(it, follower), .choice = LABEL(split) + 1);
}

static void describe_split(const Pattern *it, const uint8_t *at, bool prefers_next) {
    const uint8_t *first = prefers_next ? past(at) : destination(at), *second = prefers_next ? destination(at) : past(at);
    MATCH(split, .detail = kept_firsts(it, first), .operand = kept_firsts(it, second), .target = LABEL(second), .choice = LABEL(second));
    if (!prefers_next) MATCH(go_to, .target = LABEL(first));
}

// Gives the instruction to go on with.
static const uint8_t *describe_matching(Pattern *it, const uint8_t *at) {
    const uint8_t *next = past(at), *far = destination(at);
    int op = *at, counter = 2 * it->groups + at[1];
    Set word = {0};
    switch (op) {
    case REOP_match: MATCH(answer, .detail = true); break;
    case REOP_char: MATCH(match_unit, .detail = get_u16(at + 1)); break;
    case REOP_goto: MATCH(go_to, .target = LABEL(far)); break;
    case REOP_split_next_first:
        if (is_test(*next) && *past(next) == REOP_goto && destination(past(next)) == at && past(past(next)) == far)
            return describe_star(it, at, next, far), far;
        describe_split(it, at, true);
        break;
    case REOP_split_goto_first:
        if (far < at && is_test(*far) && past(far) == at) describe_star(it, at, far, next);
        else describe_split(it, at, false);
        break;
    case REOP_loop: MATCH(count_turn, .detail = counter, .target = LABEL(far)); break;
    case REOP_loop_split_goto_first ... REOP_loop_check_adv_split_next_first:
        MATCH(count_turn, .detail = counter, .operand = get_u32(at + 2), .target = LABEL(far));
        if (op >= REOP_loop_check_adv_split_goto_first) MATCH(check_turn, .detail = counter, .operand = get_u32(at + 2));
        MATCH(leave_if_counted, .detail = counter, .target = LABEL(next));
        describe_split(it, at, op == REOP_loop_split_next_first || op == REOP_loop_check_adv_split_next_first);
        break;
    case REOP_set_i32: MATCH(save_number, .detail = counter, .operand = get_u32(at + 2)); break;
    case REOP_set_char_pos: MATCH(save_position, .detail = counter); break;
    case REOP_check_advance: MATCH(check_advance, .detail = counter); break;
    case REOP_save_start: case REOP_save_end:
        // Every match sets the whole's ends anew.
        if (at[1] == 0) MATCH(keep_position, .detail = op - REOP_save_start);
        else MATCH(save_position, .detail = 2 * at[1] + op - REOP_save_start);
        break;
    case REOP_save_reset:
        for (int end = 2 * at[1]; end < 2 * at[2] + 2; end++) MATCH(save_number, .detail = end);
        break;
    case REOP_line_start: case REOP_line_start_m: MATCH(line_start, .detail = op == REOP_line_start_m); break;
    case REOP_line_end: case REOP_line_end_m: MATCH(line_end, .detail = op == REOP_line_end_m); break;
    case REOP_word_boundary ... REOP_not_word_boundary_i:
        for (int unit = 0; unit < OTHER_UNITS; unit++) word.has[unit] = lre_is_word_byte(unit) != 0;
        MATCH(boundary, .detail = keep_set(&word), .operand = op <= REOP_word_boundary_i);
        break;
    case REOP_prev: MATCH(step_back); break;
    case REOP_back_reference: MATCH(repeat_group, .detail = 2 * at[2]); break;
    case REOP_lookahead: case REOP_negative_lookahead:
        MATCH(begin_look, .detail = 2 * it->looks++);
        if (op == REOP_negative_lookahead) MATCH(split, .detail = kept_firsts(it, next), .target = LABEL(far), .choice = LABEL(far));
        break;
    case REOP_lookahead_match: MATCH(end_look, .detail = 2 * --it->looks); break;
    case REOP_negative_lookahead_match: MATCH(fail_look, .detail = 2 * --it->looks); break;
    default: describe_set(it, at, stencil_match_set);
    }
    return next;
}

static Pattern pattern_of(const uint8_t *header, bool is_wide) {
    bool is_unicode = lre_get_flags(header) & (LRE_FLAG_UNICODE | LRE_FLAG_UNICODE_SETS);
    const uint8_t *code = header + RE_HEADER_LEN;
    return (Pattern){code, code + get_u32(header + RE_HEADER_BYTECODE_LEN), is_wide << is_unicode, lre_get_capture_count(header), 0, is_unicode};
}

// Its number of instructions, or INT_MAX if it has any that no stencil does.
static int cost_of(const Pattern *it) {
    int count = 0, looks = 0;
    for (const uint8_t *at = it->code; at < it->end; at = past(at), count++) {
        looks += (*at == REOP_lookahead || *at == REOP_negative_lookahead) - (*at == REOP_lookahead_match || *at == REOP_negative_lookahead_match);
        bool folds_words = (*at == REOP_word_boundary_i || *at == REOP_not_word_boundary_i) && it->width != Narrow;
        if (*at == REOP_save_reset) count += 2 * (at[2] - at[1]);
        if (looks > MOST_LOOKS || folds_words || (*at >= REOP_back_reference && *at <= REOP_backward_back_reference_i && (*at != REOP_back_reference || at[1] != 1)))
            return INT_MAX;
    }
    return it->end - it->code <= MOST_PATTERN_BYTES && count <= MOST_PATTERN_INSTRUCTIONS ? count : INT_MAX;
}

static void describe_pattern(Pattern *it, const Tier *tier) {
    int flags = lre_get_flags(it->code - RE_HEADER_LEN);
    put_step((Step){.kind = StepPattern, .detail = it->width, .target = (uintptr_t)tier});
    MATCH(begin_match, .choice = NO_MATCH);
    const uint8_t *at = past_needless_search(it->code, flags);
    if (at == it->code && !(flags & LRE_FLAG_STICKY)) {
        put_label(LABEL(at));
        MATCH(find_start, .detail = kept_firsts(it, at + SEARCH_BYTES), .choice = LABEL(at));
        at += SEARCH_BYTES;
    }
    for (; at < it->end; at = describe_matching(it, at)) put_label(LABEL(at));
    put_label(NO_MATCH), MATCH(answer, .detail = false);
}

// The bytecode of a regular expression, or of a literal for one, of which that is a tier.
static const uint8_t *pattern_with(const Tier *tier) {
    struct list_head *link;
    list_for_each(link, &rt->gc_obj_list) {
        JSObject *object = (JSObject *)link;
        JSFunctionBytecode *function = (JSFunctionBytecode *)link;
        if (JS_GC_TYPE(link) == JS_GC_OBJ_TYPE_JS_OBJECT && object->class_id == JS_CLASS_REGEXP && object->u.regexp.bytecode) {
            const uint8_t *code = str8(object->u.regexp.bytecode);
            if (tier == tier_of(code, false) || tier == tier_of(code, true)) return code;
        }
        for (int i = 0; JS_GC_TYPE(link) == JS_GC_OBJ_TYPE_FUNCTION_BYTECODE && i < function->cpool_count; i++) {
            JSValue constant = function->cpool[i];
            const uint8_t *code = JS_VALUE_GET_TAG(constant) == JS_TAG_STRING ? str8(JS_VALUE_GET_STRING(constant)) : NULL;
            if (!code || (tier != tier_of(code, false) && tier != tier_of(code, true))) continue;
            for (uint8_t *at = function->byte_code_buf, *end = at + function->byte_code_len; after(at) < end; at = after(at))
                if (*after(at) == OP_regexp && constant_of(&(Outline){function}, at) == constant) return code;
        }
    }
    return NULL;
}
