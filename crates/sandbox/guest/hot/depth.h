// How deep calls may nest must not depend on whether they are compiled, or a program could tell. So each frame is
// charged a fixed cost, whatever it takes. The stack has STACK_SLACK more room than those costs may add up to.

#define FRAME_COST 224
#define BUILT_IN_COST 96
#define GENERATOR_COST 448

static inline uint32_t frame_cost(const JSFunctionBytecode *function) {
    return FRAME_COST + sizeof(JSValue) * (function->arg_count + function->var_count + function->stack_size);
}

static inline uint32_t depth_after(const JSStackFrame *caller, uint32_t cost) { return (caller ? caller->depth : 0) + cost; }

static inline bool is_too_deep(const JSRuntime *runtime, uint32_t depth) { return depth + STACK_SLACK > runtime->stack_size; }
