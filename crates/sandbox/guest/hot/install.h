// Prepares an evaluated module for compiled code. The host gives the first free place of the table of functions, and
// then the addresses at which it has seen heat, hottest first. Those count that are a function's or a regular
// expression's in this memory too. They are counted no longer, and with the place 0 that is all.

#define STEPS_AT_ONCE 256
#define BYTECODE_BUDGET (160 * 1024)
// An instruction of a regular expression costs about as much to compile as this much bytecode.
#define INSTRUCTION_BYTES 4

static JSFunctionBytecode *function_at(uint32_t address) {
    struct list_head *link;
    list_for_each(link, &rt->gc_obj_list)
        if ((uintptr_t)link == address && JS_GC_TYPE(link) == JS_GC_OBJ_TYPE_FUNCTION_BYTECODE) return (JSFunctionBytecode *)link;
    return NULL;
}

EXPORT(describe_hot) {
    size_t count = exchange(CallInput, NULL, 0) / sizeof(uint32_t);
    uint32_t input[count], place = *(uint32_t *)reply.bytes;
    memcpy(input, reply.bytes, sizeof input);
    Step buffer[STEPS_AT_ONCE];
    steps.next = steps.start = buffer, steps.end = buffer + STEPS_AT_ONCE;
    nursery.pieces_left = 0;
    static int budget = BYTECODE_BUDGET;
    for (size_t i = 1; i < count; i++) {
        JSFunctionBytecode *function = function_at(input[i]);
        Tier *tier = (Tier *)input[i];
        const uint8_t *code = function ? NULL : pattern_with(tier);
        // A tier has 16 bits for its place.
        bool has_place = place > 0 && place <= UINT16_MAX;
        if (function && function->heat_entry != UNCOUNTED) {
            function->heat_entry = UNCOUNTED;
            if (!has_place || !can_compile(function) || function->byte_code_len > budget) continue;
            budget -= function->byte_code_len;
            describe_function(function);
            function->compiled = (Compiled *)place++;
        } else if (code && tier->heat_entry != UNCOUNTED) {
            Pattern pattern = pattern_of(code, tier != tier_of(code, false));
            tier->heat_entry = UNCOUNTED;
            if (!has_place || cost_of(&pattern) > budget / INSTRUCTION_BYTES) continue;
            budget -= cost_of(&pattern) * INSTRUCTION_BYTES;
            describe_pattern(&pattern, tier);
            tier->compiled = place++;
        }
    }
    send_steps();
    shapes_to_build = SHAPES_KEPT;
    end_snapshot();
}
