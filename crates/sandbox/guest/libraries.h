// The files in library/ are kept as bytecode, which a run evaluates only if it uses their globals. So
// the others have no more objects to collect, and nothing more to restore.

static const struct { const char *name, *source; } library_sources[] = LIBRARIES;
static struct { uint8_t *bytes; size_t length; } libraries[countof(library_sources)];

static void compile_libraries(void) {
    for (size_t i = 0; i < countof(libraries); i++) {
        const char *source = library_sources[i].source, *name = library_sources[i].name;
        JSValue script = checked(JS_Eval(ctx, source, strlen(source), name, JS_EVAL_FLAG_COMPILE_ONLY));
        int flags = JS_WRITE_OBJ_BYTECODE | JS_WRITE_OBJ_STRIP_SOURCE | JS_WRITE_OBJ_STRIP_DEBUG;
        libraries[i].bytes = JS_WriteObject(ctx, &libraries[i].length, script, flags);
        JS_FreeValue(ctx, script);
    }
}

// `readLibrary(Library.url)` in the prelude: the function that has that file as its body.
static JSValue read_library(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    int i = JS_VALUE_GET_INT(arguments[0]);
    JSValue script = JS_ReadObject(ctx, libraries[i].bytes, libraries[i].length, JS_READ_OBJ_BYTECODE);
    return JS_IsException(script) ? script : JS_EvalFunction(ctx, script);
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
