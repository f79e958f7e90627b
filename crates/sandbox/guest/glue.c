// The guest's entry points, and its way out. The engine is included, not linked, because moving
// values quickly needs its internals.

#include <unistd.h>

#include "quickjs.h"

#include "abi.h"
#include "names.h"
#include "spelt.h"

// The engine has data properties whose value is made on first use, and no free kind of them. This
// renames the function of one kind where it is defined, and leaves its name in the table to views.
static JSValue js_bytecode_autoinit(JSContext *, JSObject *, JSAtom, void *);
#define js_bytecode_autoinit(...) engine_bytecode_autoinit(__VA_ARGS__)
#include "patched_quickjs.c"
#undef js_bytecode_autoinit
#include "patched_libregexp.c"

static JSRuntime *const rt = &only_runtime;
static JSContext *ctx;

// Tells a view's number from the engine's own small ones.
#define VIEW_BIT 0x80000000u
// The same for a property whose value is the reply to a call.
#define CALL_BIT 0x40000000u

// Kept from programs, for frames that the engine does not check and for reporting an error.
#define STACK_RESERVE (64 * 1024)
#define KEPT_BYTES (16 * 1024)
// In bytes of bytecode.
#define SMALL_TOP_LEVEL 2048
// A run that allocates less than this never looks for cycles: its reset frees them.
#define UNCOLLECTED_BYTES (2 * 1024 * 1024)

static JSValue checked(JSValue value);
static const uint8_t *next_part(void);
static JSValue call_host(JSContext *, JSValueConst, int count, JSValueConst *arguments, int call);
static JSValue make_unopened(uint32_t view);


// The common cases of the engine's operations. Most stand in for a function that build/short_cuts.rs has renamed, and
// leave the other cases to that.
#define INLINE static inline __attribute__((always_inline))
#include "checked.h"
#include "fast/heap.h"
#include "fast/objects.h"
#include "fast/values.h"
#include "fast/properties.h"
#include "fast/arrays.h"
#include "fast/strings.h"
#include "fast/calls.h"
#include "fast/patterns.h"

#include "layout.h"
#include "corrections.h"
#include "parameters.h"
#include "block_functions.h"
#include "sort.h"
#include "clone.h"
#include "tape_in.h"
#include "elements.h"
#include "tape_out.h"
#include "fast/json.h"

// Whatever became of the last call, each starts with an empty stack.
__asm__(".globaltype __stack_pointer, i32");
#define EXPORT(name) \
    static no_inline void name(void); \
    __attribute__((export_name(#name))) void export_##name(void) { \
        __asm__ volatile("local.get %0\n global.set __stack_pointer" : : "r"(STACK_TOP) : "memory"); \
        name(); \
    } \
    static void name(void)

// Returns the length of the reply, which is copied only if it fits.
__attribute__((import_module("tidewell"), import_name("call")))
size_t host_call(int call, const void *arguments, size_t length, void *reply, size_t capacity);

// Returns once the host can answer the call that has blocked.
__attribute__((import_module("tidewell"), import_name("wait"))) void host_wait(void);

// What run.js returns, in its order.
enum { HookAdopt, HookDescribe, HookFollow, HookFinish, HookFail, HookRaise, HookTrack, HookEndless, HookContext, HookCount };
static JSValue hooks[HookCount];
static const char *const LASTING_NAMES[] = {"set", "delete", "send", "cancel", "request", "reject"};
static JSValue lasting_methods[countof(LASTING_NAMES)];

enum { SectionOn, SectionDerive, SectionOnChange, SectionIndexes, SectionQuery, SectionCount };
// What `adopt` gave for each.
static JSValue sections[SectionCount];
static bool has_promises;

static struct { uint8_t *bytes; size_t capacity; } reply;

static size_t exchange(int call, const void *arguments, size_t length) {
    size_t size = host_call(call, arguments, length, reply.bytes, reply.capacity);
    if (size <= reply.capacity) return size;
    free(reply.bytes);
    reply.bytes = malloc(reply.capacity = size);
    return host_call(CallTakeReply, NULL, 0, reply.bytes, reply.capacity);
}

#include "last_match.h"
#include "lazy.h"
#include "hot/frames.h"
#include "hot/operations.h"
#include "hot/stencils.h"
#include "hot/steps.h"
#include "hot/pattern_stencils.h"
#include "hot/pattern_steps.h"

// The host answers this with a trap, so no catch or finally block runs.
static void report_stack(void) {
    ctx->error_prepare_stack = JS_UNDEFINED;
    JSValue stack = JS_GetProperty(ctx, JS_NewError(ctx), JS_ATOM_stack);
    call_host(ctx, JS_UNDEFINED, 1, vc(&stack), CallStack);
    __builtin_trap();
}

static size_t ask(int call, const void *arguments, size_t length) {
    size_t size;
    while ((size = exchange(call, arguments, length)) == 1 && reply.bytes[0] == TagWait) host_wait();
    if (size == 1 && reply.bytes[0] == TagAbort) report_stack();
    return size;
}

static const uint8_t *next_part(void) { return ask(CallMore, NULL, 0), reply.bytes; }

static JSValue call_host(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments, int call) {
    if (has_returned) refuse_if_lasting(call);
    size_t start = tape.length;
    int status = Written;
    for (int i = 0; i < count && !status; i++)
        if (!put_simple(arguments[i])) status = put_value(js_dup(arguments[i]), JS_ATOM_empty_string, NULL);
    size_t length = tape.length - start;
    tape.length = start;
    if (status == Threw) return JS_EXCEPTION;
    size_t size = ask(call, tape.bytes + start, length);
    if (size == 0) return JS_UNDEFINED;
    uint8_t last;
    JSValue value = read_tape(reply.bytes, &last);
    // A run's first values are left for the reset to free, which costs nothing.
    static size_t bytes_taken;
    if (bytes_taken < KEPT_BYTES && (bytes_taken += size) < KEPT_BYTES) js_dup(value);
    if (last != TagThrow) return value;
    JSValue thrown = JS_Call(ctx, hooks[HookRaise], JS_UNDEFINED, 1, vc(&value));
    JS_FreeValue(ctx, value);
    return thrown;
}

static JSValue js_bytecode_autoinit(JSContext *realm, JSObject *object, JSAtom key, void *opaque) {
    if ((uintptr_t)opaque & CALL_BIT) return call_host(ctx, JS_UNDEFINED, 0, NULL, (uintptr_t)opaque & ~CALL_BIT);
    if (!((uintptr_t)opaque & VIEW_BIT)) return engine_bytecode_autoinit(realm, object, key, opaque);
    JSValue number = js_int32((uintptr_t)opaque & ~VIEW_BIT);
    return call_host(ctx, JS_UNDEFINED, 1, vc(&number), CallOpenView);
}

static JSValue call_host_with_one(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments, int call) {
    return call_host(realm, this, 1, arguments, call);
}

// `host(Call.Set)` in the prelude: a function that makes that call. With a name, it passes on only one argument.
static JSValue bind_call(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    int call = JS_VALUE_GET_INT(arguments[0]);
    if (count == 1) return JS_NewCFunctionMagic(ctx, call_host, "", 0, JS_CFUNC_generic_magic, call);
    return JS_NewCFunctionMagic(ctx, call_host_with_one, JS_ToCString(ctx, arguments[1]), 1, JS_CFUNC_generic_magic, call);
}

// `utf8(text)` in the prelude: a Uint8Array.
static JSValue encode_utf8(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    size_t length;
    const char *text = JS_ToCStringLen(ctx, &length, arguments[0]);
    if (!text) return JS_EXCEPTION;
    JSValue bytes = JS_NewUint8ArrayCopy(ctx, (const uint8_t *)text, length);
    JS_FreeCString(ctx, text);
    return bytes;
}

// For a hook that may be told that the stack has run out.
static JSValue call_with_reserve(int hook, int count, JSValue *arguments) {
    JSStackFrame none = {0}, *frame = rt->current_stack_frame ?: &none;
    size_t stack_size = rt->stack_size, depth = frame->depth;
    JS_SetMaxStackSize(rt, STACK_BYTES - STACK_RESERVE / 2), frame->depth = 0;
    JSValue result = JS_Call(ctx, hooks[hook], JS_UNDEFINED, count, vc(arguments));
    JS_SetMaxStackSize(rt, stack_size), frame->depth = depth;
    return result;
}

// Passes a value on, or ends the run with the exception that it stands for.
static JSValue checked(JSValue value) {
    if (!JS_IsException(value)) return value;
    JSValue error = JS_GetException(ctx);
    call_with_reserve(HookFail, 1, &error);
    __builtin_trap();
}

static JSValue call_hook(int hook, int count, JSValue *arguments) {
    return checked(JS_Call(ctx, hooks[hook], JS_UNDEFINED, count, vc(arguments)));
}

static void run_jobs(void) {
    JSContext *realm;
    JSValue is_late = js_bool(has_returned);
    do {
        for (int status; (status = JS_ExecutePendingJob(rt, &realm));)
            if (status < 0) checked(JS_EXCEPTION);
    } while (JS_IsObject(idle_task) && JS_ToBool(ctx, checked(JS_Call(ctx, idle_task, JS_UNDEFINED, 1, vc(&is_late)))));
}

static void track_rejection(JSContext *realm, JSValueConst promise, JSValueConst reason, bool handled, void *_) {
    has_promises = true;
    checked(call_with_reserve(HookTrack, 3, (JSValue[]){promise, reason, js_bool(handled)}));
}

// The engine's hash keys. Flooding a table costs a program only its own CPU time.
static int fixed_bytes(void *_, uint8_t *bytes, size_t length) {
    for (size_t i = 0; i < length; i++) bytes[i] = (i + 1) * 0x9E3779B1u >> 24;
    return 0;
}

// `Date` calls this, and the engine gets no other clock.
static JSValue event_time(void) {
    JSValue now = call_host(ctx, JS_UNDEFINED, 0, NULL, CallNow);
    int64_t ms;
    return trial_ms && JS_IsNumber(now) && !JS_ToInt64(ctx, &ms, now) ? js_int64(ms + trial_ms) : now;
}
int gettimeofday(struct timeval *now, void *zone) { return *now = (struct timeval){1}, 0; }

static JSValue evaluate(const char *source, const char *name, int kind) {
    return checked(JS_Eval(ctx, source, strlen(source), name, kind));
}

// Gives `ctx` a constant that the host is asked for on first use.
static void define_on_context(const char *name, uintptr_t call) {
    void *opaque = (void *)(call | CALL_BIT);
    JS_DefineAutoInitProperty(ctx, hooks[HookContext], JS_NewAtom(ctx, name), JS_AUTOINIT_ID_BYTECODE, opaque,
                              JS_PROP_CONFIGURABLE | JS_PROP_ENUMERABLE);
}

// Runs once, at build time.
EXPORT(initialize) {
    JS_NewRuntime3(&(JSRuntimeOptions){JS_RUNTIME_OPTIONS_VERSION, .random_bytes = fixed_bytes});
    JS_SetMaxStackSize(rt, STACK_BYTES - STACK_RESERVE);
    ctx = JS_NewContextRaw(rt);
    JS_AddIntrinsicBaseObjects(ctx);
    JS_AddIntrinsicDate(ctx);
    JS_AddIntrinsicEval(ctx);
    JS_AddIntrinsicRegExp(ctx);
    JS_AddIntrinsicJSON(ctx);
    JS_AddIntrinsicProxy(ctx);
    JS_AddIntrinsicMapSet(ctx);
    JS_AddIntrinsicTypedArrays(ctx);
    JS_AddIntrinsicPromise(ctx);
    JS_AddIntrinsicWeakRef(ctx);
    JS_AddIntrinsicAToB(ctx);
    make_characters();
    define_unopened();
    define_last_match();
    define_census();

    JSValue natives[] = {JS_NewCFunction(ctx, bind_call, "host", 1), JS_NewCFunction(ctx, encode_utf8, "utf8", 1),
                         JS_NewCFunction(ctx, copy_properties, "copyProperties", 4),
                         JS_NewCFunction(ctx, read_library, "readLibrary", 1), JS_NewCFunction(ctx, when_idle, "whenIdle", 1)};
    JSValue list = checked(JS_CallFree(ctx, evaluate(PRELUDE, "prelude", 0), JS_UNDEFINED, countof(natives), vc(natives)));
    for (int i = 0; i < HookCount; i++) hooks[i] = JS_GetPropertyUint32(ctx, list, i);
    for (size_t i = 0; i < countof(lasting_methods); i++)
        lasting_methods[i] = JS_GetPropertyStr(ctx, hooks[HookContext], LASTING_NAMES[i]);
    define_on_context("space", CallSpace);
    define_on_context("program", CallProgram);
    define_on_context("config", CallConfig);
    evaluate("export const program = (definition) => definition;", "tidewell", JS_EVAL_TYPE_MODULE);
    learn_shapes(evaluate("[{}, [].values(), () => {}, function () {}]", "prelude", 0));
    mark_frameless(evaluate(FRAMELESS, "prelude", 0));
    learn_patterns();
    run_jobs();
    JS_SetHostPromiseRejectionTracker(rt, track_rejection, NULL);

    JS_RunGC(rt);
    JS_SetGCThreshold(rt, UNCOLLECTED_BYTES);
    reply.bytes = calloc(1, reply.capacity = 16 * 1024);
    grow_tape(16 * 1024);
    lay_out();
}

// Turns the host's JavaScript, which ends with a zero byte, into bytecode for the host.
static void compile_input(const char *name, int kind) {
    size_t length = exchange(CallInput, NULL, 0) - 1;
    JSValue code = checked(JS_Eval(ctx, (const char *)reply.bytes, length, name, kind | JS_EVAL_FLAG_COMPILE_ONLY));
    uint8_t *bytecode = JS_WriteObject(ctx, &length, code, JS_WRITE_OBJ_BYTECODE | JS_WRITE_OBJ_STRIP_SOURCE);
    if (!bytecode) checked(JS_EXCEPTION);
    exchange(CallBytecode, bytecode, length);
}

EXPORT(compile) { compile_input(MODULE_NAME, JS_EVAL_TYPE_MODULE); }

// Runs at build time.
EXPORT(compile_library) { compile_input("prelude", JS_EVAL_TYPE_GLOBAL); }

static void end_snapshot(void) {
    renew_nursery();
    nursery.pieces_left = MORE_PIECES;
    // The host's input is of no more use, and zeros stay out of the snapshot.
    memset(reply.bytes, 0, reply.capacity);
    void *heap_end = sbrk(0);
    exchange(CallLoaded, &heap_end, sizeof heap_end);
}

static JSValue module;

// Reads the host's bytecode. It gives none if this memory has the module already.
EXPORT(read_module) {
    size_t length = exchange(CallInput, NULL, 0);
    if (length > 0) module = read_bytecode(length);
}

// Each run copies the snapshot of a small module, so that is rid of what only its evaluation has needed.
static void shed_scaffolding(JSModuleDef *evaluated) {
    JSObject *top_level = JS_VALUE_GET_OBJ(evaluated->func_obj);
    if (top_level->u.func.function_bytecode->byte_code_len > SMALL_TOP_LEVEL) return;
    // Its variables stay, as a weak reference would show.
    for (int i = 0; i < top_level->u.func.function_bytecode->closure_var_count; i++)
        if (top_level->u.func.var_refs[i]) JS_REF_COUNT(top_level->u.func.var_refs[i])++;
    // So does a namespace that the program holds, since a later import must give the same one.
    if (JS_REF_COUNT(JS_VALUE_GET_OBJ(evaluated->module_ns)) == 1) set_value(ctx, &evaluated->module_ns, JS_UNDEFINED);
    JSValue *parts[] = {&evaluated->func_obj, &evaluated->promise, &evaluated->resolving_funcs[0],
                        &evaluated->resolving_funcs[1]};
    for (size_t i = 0; i < countof(parts); i++) set_value(ctx, parts[i], JS_UNDEFINED);
}

// Reads the module, and evaluates it.
EXPORT(load) {
    read_module();
    load_named_libraries();
    if (JS_ResolveModule(ctx, module) < 0) checked(JS_EXCEPTION);
    JSValue evaluation = checked(JS_EvalFunction(ctx, js_dup(module)));
    run_jobs();
    JSPromiseStateEnum state = JS_PromiseState(ctx, evaluation);
    if (state == JS_PROMISE_REJECTED) checked(JS_Throw(ctx, JS_PromiseResult(ctx, evaluation)));
    if (state == JS_PROMISE_PENDING) checked(JS_ThrowTypeError(ctx, "the module awaits a promise that never settles"));
    JSValue exports = checked(JS_GetModuleNamespace(ctx, JS_VALUE_GET_PTR(module)));
    for (size_t i = 0; i < countof(sections); i++) sections[i] = call_hook(HookAdopt, 2, (JSValue[]){exports, js_int32(i)});
    release(evaluation), release(exports);
    shed_scaffolding(JS_VALUE_GET_PTR(module));
    // Or a module that ends near the threshold would have every run search all of it.
    size_t held = rt->malloc_state.malloc_size;
    JS_SetGCThreshold(rt, held + max_uint32(held / 2, UNCOLLECTED_BYTES));
    start_keeping_shapes();
    start_counting_heat();
    end_snapshot();
}

#include "hot/install.h"
#include "made.h"

// Calls the function that the host names as `[section, key, payload]`. Nothing here is freed: the reset does that.
static JSValue call_entry(JSValue named) {
    const JSValue *entry = elements_of(named), *section = elements_of(sections[JS_VALUE_GET_INT(entry[0])]);
    JSValue function = JS_GetProperty(ctx, section[1], JS_NewAtomStr(ctx, JS_VALUE_GET_STRING(js_dup(entry[1]))));
    if (JS_IsUndefined(checked(function))) call_host(ctx, JS_UNDEFINED, 0, NULL, CallNoHandler);
    return checked(JS_Call(ctx, function, section[0], 2, (JSValueConst[]){hooks[HookContext], entry[2]}));
}

// How many references `ctx` and its methods have. A program can only get at them through its argument.
static int holders_of_context(void) {
    JSObject *context = JS_VALUE_GET_OBJ(hooks[HookContext]);
    int count = JS_REF_COUNT(context);
    for (size_t i = 0; i < countof(lasting_methods); i++) count += JS_REF_COUNT(JS_VALUE_GET_OBJ(lasting_methods[i]));
    return count;
}

// No number of turns shows that an interval never writes. That it has nothing to write with does.
static void refuse_intervals_that_can_write(int first_holders) {
    JSValue error = call_hook(HookEndless, 0, NULL);
    end_loan();
    if (JS_IsUndefined(error) || holders_of_context() == first_holders) return;
    JS_RunGC(rt);
    if (holders_of_context() != first_holders) checked(JS_Throw(ctx, error));
}

// Runs one handler or derived value of the loaded module.
EXPORT(run) {
    JSValue entry = checked(call_host(ctx, JS_UNDEFINED, 0, NULL, CallBegin));
    int first_holders = holders_of_context();
    JSValue result = JS_IsUndefined(entry) ? call_hook(HookDescribe, countof(sections), sections) : call_entry(entry);
    if (JS_IsObject(result) && !JS_IsUndefined(peek_property(JS_VALUE_GET_OBJ(result), JS_ATOM_then)) &&
        JS_IsFunction(ctx, checked(JS_GetProperty(ctx, result, JS_ATOM_then)))) {
        has_promises = true;
        call_hook(HookFollow, 1, &result);
    }
    run_jobs();
    if (has_promises) result = call_hook(HookFinish, 1, &result);
    checked(call_host(ctx, JS_UNDEFINED, 1, vc(&result), CallReturn));
    if (!JS_IsObject(idle_task) || JS_IsUndefined(entry)) return;
    int section = JS_VALUE_GET_INT(JS_GetPropertyUint32(ctx, entry, 0));
    if (!(has_returned = section == SectionOn || section == SectionOnChange)) return;
    run_jobs();
    call_hook(HookFinish, 1, &result);
    refuse_intervals_that_can_write(first_holders);
}
