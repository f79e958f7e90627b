// Short cuts for the regular expressions' backtracking matcher, which otherwise saves and restores a state for each
// character of a search or of a repeated class. They skip only the choices whose first character cannot match.

#define ALWAYS_INLINE static inline __attribute__((always_inline))
// A larger class is left to the matcher's binary search.
#define FEW_RANGES 8
#define SEARCH_BYTES 11

// If the instruction tests and consumes one code unit, the next instruction. Otherwise NULL.
ALWAYS_INLINE const uint8_t *after_test(const uint8_t *pc) {
    switch (*pc) {
    case REOP_char: case REOP_char_i: return pc + 3;
    case REOP_range: case REOP_range_i: return get_u16(pc + 1) <= FEW_RANGES ? pc + 3 + 4 * get_u16(pc + 1) : NULL;
    case REOP_dot: case REOP_any: case REOP_space: case REOP_not_space: return pc + 1;
    default: return NULL;
    }
}

ALWAYS_INLINE bool passes(const uint8_t *test, uint32_t c, bool is_unicode) {
    int op = *test;
    if (op == REOP_char_i || op == REOP_range_i) c = lre_canonicalize(c, is_unicode), op--;
    if (op == REOP_char) return c == get_u16(test + 1);
    if (op == REOP_range) {
        // The ranges are sorted, and the last is open if it ends at 0xffff.
        for (const uint8_t *range = test + 3, *end = range + 4 * get_u16(test + 1); range < end; range += 4)
            if (min_uint32(c, 0xffff) <= get_u16(range + 2)) return c >= get_u16(range);
        return false;
    }
    return op == REOP_any || (op == REOP_dot ? !is_line_terminator(c) : !lre_is_space(c) == (op == REOP_not_space));
}

// The test that a path from `pc` starts with, or NULL.
ALWAYS_INLINE const uint8_t *first_test(const uint8_t *pc) {
    for (;;) {
        if (*pc == REOP_save_start || *pc == REOP_save_end) pc += 2;
        else if (*pc == REOP_set_i32) pc += 6;
        else return after_test(pc) ? pc : NULL;
    }
}

// Whether `body` is one test, followed by a jump back to the split that comes before it.
ALWAYS_INLINE bool is_star(const uint8_t *body, const uint8_t *exit) {
    const uint8_t *jump = after_test(body);
    return jump && jump + 5 == exit && *jump == REOP_goto && exit + (int)get_u32(jump + 1) == body - 5;
}

// A pattern that is not sticky starts with a loop over the places of the text. One that starts with `^` needs none.
static const uint8_t *past_needless_search(const uint8_t *pc, int flags) {
    const uint8_t *own = pc + SEARCH_BYTES, *first = own;
    if (flags & LRE_FLAG_STICKY) return pc;
    while (*first == REOP_save_start) first += 2;
    return *first == REOP_line_start ? own : pc;
}

#define UNIT() (cbuf_type ? *(const uint16_t *)cptr : *cptr)
#define PASSES(test) passes(test, UNIT(), s->is_unicode)

// Stands in the matcher's case for a split, once `pc` is the preferred path and `pc1` the other.
// Text in which surrogates pair up takes no short cut.
#define SPLIT_SHORT_CUTS                                                                        \
    if (cbuf_type != 2) {                                                                       \
        const uint8_t *own_end = opcode == REOP_split_next_first ? pc : pc1;                    \
        if (pc == own_end ? is_star(pc, pc1) : after_test(pc) == own_end - 5) {                 \
            /* A greedy `x*` or `x+`. */                                                        \
            const uint8_t *follower = first_test(pc1);                                          \
            for (; cptr < cbuf_end && PASSES(pc); cptr += 1 + cbuf_type) {                      \
                if (follower && !PASSES(follower)) continue;                                    \
                CHECK_STACK_SPACE(3);                                                           \
                sp[0].ptr = (uint8_t *)pc1;                                                     \
                sp[1].ptr = (uint8_t *)cptr;                                                    \
                sp[2].bp.val = bp - s->stack_buf;                                               \
                sp[2].bp.type = RE_EXEC_STATE_SPLIT;                                            \
                bp = sp += 3;                                                                   \
            }                                                                                   \
            pc = pc1;                                                                           \
            break;                                                                              \
        }                                                                                       \
        const uint8_t *first = first_test(pc);                                                  \
        /* A lazy `x*?`, as which the search for a start is compiled. */                        \
        if (first && pc1 == own_end && is_star(pc1, pc))                                        \
            while (cptr < cbuf_end && !PASSES(first) && PASSES(pc1)) cptr += 1 + cbuf_type;     \
        if (first && (cptr == cbuf_end || !PASSES(first))) {                                    \
            pc = pc1;                                                                           \
            break;                                                                              \
        }                                                                                       \
    }
