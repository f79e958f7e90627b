// Numbers that carry their spelling, such as `1.50` or more digits than a double holds.
//
// The engine's values are NaN-boxed, and it makes only one NaN. A spelt number is another, which points to
// the double and its text. The engine takes it for a float, and copies it whole wherever a program moves it.
// Whatever computes with it gets the double, and so makes a plain number.

#include <stdlib.h>
#include <string.h>

// The engine's own NaN has the tag JS_TAG_FIRST - 1.
#define TAG_SPELT (JS_TAG_FIRST - 2)
_Static_assert(sizeof(JSValue) == 8 && (uint32_t)TAG_SPELT + JS_FLOAT64_TAG_ADDEND == 0x7ff7ffff, "a NaN");

typedef struct Spelt {
    double value;
    struct Spelt *next;
    uint32_t hash, length;
    char text[];
} Spelt;

static inline const Spelt *spelling_of(JSValueConst number) {
    return __builtin_expect(JS_VALUE_GET_TAG(number) == TAG_SPELT, 0) ? JS_VALUE_GET_PTR(number) : NULL;
}

static inline double double_of(JSValueConst number) {
    if (__builtin_expect(JS_VALUE_GET_TAG(number) != TAG_SPELT, 1)) return JS_VALUE_GET_FLOAT64(number);
    return ((const Spelt *)JS_VALUE_GET_PTR(number))->value;
}
#define JS_VALUE_GET_FLOAT64(number) double_of(number)

// Floats have no reference count, so a spelling lasts until the reset. A chained hash table keeps each once,
// however often a run reads it.
static struct { Spelt **chains; uint32_t size, count; } spellings;

static void link_spelling(Spelt *spelt) {
    Spelt **chain = &spellings.chains[spelt->hash & (spellings.size - 1)];
    spelt->next = *chain;
    *chain = spelt;
}

static void grow_spellings(void) {
    Spelt **old = spellings.chains;
    uint32_t old_size = spellings.size;
    spellings.size = old_size ? old_size * 4 : 16;
    spellings.chains = calloc(spellings.size, sizeof *old);
    for (uint32_t i = 0; i < old_size; i++)
        for (Spelt *spelt = old[i], *next; spelt; spelt = next) next = spelt->next, link_spelling(spelt);
    free(old);
}

static JSValue spelt_number(double value, const uint8_t *text, uint32_t length) {
    // FNV-1a.
    uint32_t hash = 2166136261u;
    for (uint32_t i = 0; i < length; i++) hash = (hash ^ text[i]) * 16777619u;
    if (spellings.count == spellings.size) grow_spellings();
    Spelt *spelt = spellings.chains[hash & (spellings.size - 1)];
    while (spelt && (spelt->hash != hash || spelt->length != length || memcmp(spelt->text, text, length)))
        spelt = spelt->next;
    if (!spelt) {
        spelt = malloc(sizeof(Spelt) + length);
        *spelt = (Spelt){value, NULL, hash, length};
        memcpy(spelt->text, text, length);
        link_spelling(spelt);
        spellings.count++;
    }
    return JS_MKPTR(TAG_SPELT, spelt);
}
