// The pieces that compiled regular expressions are made of. The matcher backtracks as the engine's does, and gives what
// it cannot do back to that: a pair of surrogates under the `u` flag, and more choices than the stack has room for.

// A set of units has a byte for each of Latin-1, one for all others, and one for the end of the text.
enum { OTHER_UNITS = 256, TEXT_END, SET_BYTES };
enum { Narrow, Wide, WideInPairs };
#define DECLINED 2

// A choice is a label and a place in the text. Anything else is an address, and the value to put back there.
typedef struct { uint32_t tag; const uint8_t *value; } Undo;
#define MOST_LABELS 0x10000
// How deep looks can nest.
#define MOST_LOOKS 16

typedef struct {
    const uint8_t *start;
    Undo *limit;
    const uint8_t *unused, *looks[2 * MOST_LOOKS];
} Search;

typedef int Matcher(Search *, uint8_t **captures, const uint8_t *position, const uint8_t *end, Undo *stack);

HOLE(Search) Search *search_state(void);
HOLE(Captures) const uint8_t **captures(void);
HOLE(Position) const uint8_t *position(void);
HOLE(TextEnd) const uint8_t *text_end(void);
HOLE(Undo) Undo *undo_top(void);
HOLE(SetPosition) void move_to(const uint8_t *);
HOLE(SetUndo) void set_undo_top(Undo *);
HOLE(SetLabel) void resume_at(uint32_t);
HOLE(Width) int text_width(void);
HOLE(Choice) uint32_t choice(void);
HOLE(Jump) _Noreturn void jump(void);
HOLE(Answer) _Noreturn void answer(int);

STENCIL(int, like_a_pattern)(Search *search, uint8_t **captures, const uint8_t *position, const uint8_t *end, Undo *stack) { return 0; }

#define STRIDE (1 + (width != Narrow))

INLINE uint32_t unit_at(const uint8_t *at, int width) {
    if (width == Narrow) return *at;
    uint32_t unit = *(const uint16_t *)at;
    if (width == WideInPairs && is_surrogate(unit)) answer(DECLINED);
    return unit;
}

INLINE uint32_t class_at(const uint8_t *at, int width) { return at == text_end() ? TEXT_END : min_uint32(unit_at(at, width), OTHER_UNITS); }

// NULL is the set of everything.
INLINE bool is_in(uint32_t set, uint32_t class) { return !set || ((const uint8_t *)set)[class]; }

INLINE void push_undo(uint32_t tag, const uint8_t *value) {
    Undo *top = undo_top() - 1;
    if (top < search_state()->limit) answer(DECLINED);
    *top = (Undo){tag, value};
    set_undo_top(top);
}

INLINE void assign(const uint8_t **place, const uint8_t *value) { push_undo((uintptr_t)place, *place), *place = value; }

INLINE Undo *undo_changes(Undo *top) {
    for (; top->tag >= MOST_LABELS; top++) *(const uint8_t **)top->tag = top->value;
    return top;
}

// The stack starts with a choice whose label fails.
STENCIL(void, backtrack)(void) {
    Undo *top = undo_top();
    if (top->tag >= MOST_LABELS) top = undo_changes(top);
    resume_at(top->tag), move_to(top->value), set_undo_top(top + 1);
}

STENCIL(void, begin_match)(void) { push_undo(choice(), NULL); }
STENCIL(void, answer)(void) { answer(detail()); }
STENCIL(void, go_to)(void) { jump(); }

// Whether the instruction, which tests a unit, accepts this one.
static no_inline bool accepts(const uint8_t *test, uint32_t unit, bool is_unicode) {
    int op = *test;
    if (op == REOP_char_i || op == REOP_char32_i || op == REOP_range_i || op == REOP_range32_i) unit = lre_canonicalize(unit, is_unicode), op--;
    if (op == REOP_char32) return unit == get_u32(test + 1);
    if (op != REOP_range && op != REOP_range32) return op == REOP_char ? unit == get_u16(test + 1) : passes(test, unit, is_unicode);
    int size = op == REOP_range ? 2 : 4;
    for (int low = 0, high = get_u16(test + 1); low < high;) {
        const uint8_t *range = test + 3 + (low + high) / 2 * 2 * size;
        if (unit < (size == 2 ? get_u16(range) : get_u32(range))) high = (low + high) / 2;
        else if (unit > (size == 2 ? get_u16(range + 2) : get_u32(range + 4))) low = (low + high) / 2 + 1;
        else return true;
    }
    return false;
}

// The detail is the test's set. The operand's low half is its instruction, or 0 if that accepts all other units.
INLINE bool passes_at(const uint8_t *at, int width) {
    uint32_t unit = unit_at(at, width), test = operand();
    const uint8_t *set = (const uint8_t *)detail();
    if (unit < OTHER_UNITS) return set[unit];
    RARELY return set[OTHER_UNITS] && (!test || accepts((const uint8_t *)test, unit, width == WideInPairs));
}

STENCIL(void, match_unit)(void) {
    const uint8_t *at = position();
    int width = text_width();
    if (at == text_end() || unit_at(at, width) != detail()) fail();
    move_to(at + STRIDE);
}

STENCIL(void, match_set)(void) {
    const uint8_t *at = position();
    int width = text_width();
    if (at == text_end() || !passes_at(at, width)) fail();
    move_to(at + STRIDE);
}

STENCIL(void, match_all)(void) {
    const uint8_t *at = position(), *end = text_end();
    int width = text_width();
    while (at != end && passes_at(at, width)) at += STRIDE;
    move_to(at);
}

// These two come before and after `match_all` if what follows may need some of its units. The detail is the set that
// what follows can start with, and the choice leads to the second one.
STENCIL(void, note_least)(void) { push_undo((uintptr_t)&search_state()->unused, position()); }

STENCIL(void, give_back)(void) {
    const uint8_t *at = position(), *least = undo_top()->value;
    int width = text_width();
    for (uint32_t set = detail(); !is_in(set, class_at(at, width)); at -= STRIDE)
        if (at == least) fail();
    if (at != least) push_undo(choice(), at - STRIDE);
    move_to(at);
}

// Moves on to where a match can start. The choice leads here again.
STENCIL(void, find_start)(void) {
    const uint8_t *at = position(), *end = text_end();
    int width = text_width();
    uint32_t set = detail();
    while (at != end && !is_in(set, min_uint32(unit_at(at, width), OTHER_UNITS))) at += STRIDE;
    if (at != end) push_undo(choice(), at + STRIDE);
    move_to(at);
}

// The jump and the choice both lead to the other path. The detail and the operand are the sets that the two start with.
STENCIL(void, split)(void) {
    uint32_t class = class_at(position(), text_width());
    if (!is_in(detail(), class)) jump();
    if (is_in(operand(), class)) push_undo(choice(), position());
}

STENCIL(void, keep_position)(void) { captures()[detail()] = position(); }
STENCIL(void, save_position)(void) { assign(captures() + detail(), position()); }
STENCIL(void, save_number)(void) { assign(captures() + detail(), (const uint8_t *)(uintptr_t)operand()); }
STENCIL(void, check_advance)(void) { if (captures()[detail()] == position()) fail(); }

// Counts a turn, and jumps back while more than the operand's number are left.
STENCIL(void, count_turn)(void) {
    const uint8_t **counter = captures() + detail();
    assign(counter, *counter - 1);
    if ((uintptr_t)*counter > (uint32_t)operand()) jump();
}

STENCIL(void, check_turn)(void) {
    const uint8_t **counter = captures() + detail();
    if (counter[1] == position() && (uintptr_t)*counter != (uint32_t)operand()) fail();
}

STENCIL(void, leave_if_counted)(void) { if (!captures()[detail()]) jump(); }

// The detail says whether any line counts.
STENCIL(void, line_start)(void) {
    int width = text_width();
    if (position() != search_state()->start && !(detail() && is_line_terminator(unit_at(position() - STRIDE, width)))) fail();
}

STENCIL(void, line_end)(void) {
    if (position() != text_end() && !(detail() && is_line_terminator(unit_at(position(), text_width())))) fail();
}

// The detail is the set of a word's units, and the operand whether there must be a boundary.
STENCIL(void, boundary)(void) {
    int width = text_width();
    const uint8_t *at = position(), *word = (const uint8_t *)detail();
    bool follows_word = at != search_state()->start && word[min_uint32(unit_at(at - STRIDE, width), OTHER_UNITS)];
    if ((follows_word != word[class_at(at, width)]) != operand()) fail();
}

STENCIL(void, step_back)(void) {
    int width = text_width();
    if (position() == search_state()->start) fail();
    move_to(position() - STRIDE);
    unit_at(position(), width);
}

STENCIL(void, repeat_group)(void) {
    const uint8_t *start = captures()[detail()], *end = captures()[detail() + 1], *at = position();
    if (!start || !end) return;
    if (text_end() - at < end - start || memcmp(start, at, end - start)) fail();
    move_to(at + (end - start));
}

// A look around keeps the stack's top and the position, at the detail's place.
STENCIL(void, begin_look)(void) {
    const uint8_t **look = search_state()->looks + detail();
    look[0] = (const uint8_t *)undo_top(), look[1] = position();
}

// Its choices go, and what it has captured stays.
STENCIL(void, end_look)(void) {
    const uint8_t **look = search_state()->looks + detail();
    Undo *kept = (Undo *)look[0];
    for (Undo *entry = kept, *top = undo_top(); entry != top;)
        if ((--entry)->tag >= MOST_LABELS) *--kept = *entry;
    set_undo_top(kept), move_to(look[1]);
}

STENCIL(void, fail_look)(void) {
    Undo *bottom = (Undo *)search_state()->looks[detail()];
    for (Undo *entry = undo_top(); entry != bottom; entry++)
        if (entry->tag >= MOST_LABELS) *(const uint8_t **)entry->tag = entry->value;
    set_undo_top(bottom);
    fail();
}

// The undo stack lies below this function's frame, and leaves that much to the functions that stencils call.
#define CALLS_BYTES 1024

static no_inline int run_matcher(Matcher *matcher, REExecContext *text, uint8_t **captures, const uint8_t *position) {
    Search state;
    state.start = text->cbuf, state.limit = (Undo *)(rt->stack_top - STACK_BYTES + CALLS_BYTES);
    int outcome = matcher(&state, captures, position, text->cbuf_end, (Undo *)((char *)&state - CALLS_BYTES));
    if (outcome == DECLINED) memset(captures, 0, 2 * text->capture_count * sizeof *captures);
    return outcome;
}

// For Latin-1 and for UTF-16, a pattern's bytecode has its entry of the heat and its compiled code.
typedef struct { uint16_t heat_entry, compiled; } Tier;

INLINE Tier *tier_of(const uint8_t *code, bool is_wide) { return (Tier *)(code + RE_HEADER_TIERS) + is_wide; }

static inline int match_if_compiled(REExecContext *text, uint8_t **captures, const uint8_t *code, const uint8_t *position) {
    Tier *tier = tier_of(code, text->cbuf_type != Narrow);
    if (tier->compiled) return run_matcher((Matcher *)(uintptr_t)tier->compiled, text, captures, position);
    if (!tier->heat_entry) tier->heat_entry = first_heat(tier);
    heat.entries[tier->heat_entry].heat += 2;
    return DECLINED;
}
