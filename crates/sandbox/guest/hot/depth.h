// How deep anything may nest must not depend on which functions are compiled, or a program could tell what other spaces
// run. So each frame, and each level of a recursion in C, is charged a fixed cost, whatever it takes of the real stack.

#define FRAME_COST 224
#define BUILT_IN_COST 96
#define GENERATOR_COST 448
// What the costs may add up to where a program's function is called, and anywhere else.
#define CALLING_DEPTH (960 * 1024)
#define NESTING_DEPTH (1472 * 1024)

static inline uint32_t frame_cost(const JSFunctionBytecode *function) {
    return FRAME_COST + sizeof(JSValue) * (function->arg_count + function->var_count + function->stack_size);
}

static inline uint32_t depth_after(const JSStackFrame *caller, uint32_t cost) { return (caller ? caller->depth : 0) + cost; }

static inline bool is_too_deep(uint32_t depth) { return depth > CALLING_DEPTH; }

typedef struct { JSStackFrame *frame; uint32_t cost; } Nesting;

static inline Nesting begin_nesting(JSStackFrame *frame, uint32_t cost) {
    if (frame) frame->depth += cost;
    return (Nesting){frame, cost};
}

static inline void end_nesting(Nesting *it) {
    if (it->frame) it->frame->depth -= it->cost;
}

// Charges the running frame until the end of the block.
#define NEST(cost) __attribute__((cleanup(end_nesting))) Nesting nesting = begin_nesting(only_runtime.current_stack_frame, cost)

static inline bool nests_too_deep(void) { return depth_after(only_runtime.current_stack_frame, 0) > NESTING_DEPTH; }
