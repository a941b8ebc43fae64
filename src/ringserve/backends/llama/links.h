/* What a block holds besides keys and values: its tokens, and the number of the block before it.
 *
 * A block's sums begin with one for each row's token. The first row's also covers that number.
 */

typedef struct {
    Py_buffer parents, tokens, sums;
    size_t blocks, block_sums;
} Links;

static int parse_links(PyObject *arguments, Py_buffer *table, Links *links, Py_ssize_t *context) {
    if (!PyArg_ParseTuple(arguments, "y*w*w*w*n", table, &links->parents, &links->tokens,
                          &links->sums, context))
        return 0;
    size_t blocks = MIN(COUNT(links->parents, Word32), COUNT(links->tokens, Word32) / BLOCK_ROWS);
    links->block_sums = blocks ? COUNT(links->sums, Word32) / blocks : 0;
    links->blocks = links->block_sums < BLOCK_ROWS ? 0 : blocks;
    return 1;
}

/* Whether the next row of the table does not continue this one's sequence. */
static int is_last(const Entry *entries, size_t row, size_t rows) {
    return row + 1 == rows || entries[row + 1].position != entries[row].position + 1
           || entries[row + 1].previous != entries[row].slot;
}

static PyObject *link_rows(PyObject *module, PyObject *arguments) {
    Py_buffer table;
    Links links;
    Py_ssize_t context;
    if (!parse_links(arguments, &table, &links, &context))
        return NULL;
    const char *error = NULL;
    for (size_t row = 0; !error && row < COUNT(table, Entry); row++) {
        const Entry *entry = (Entry *)table.buf + row;
        uint32_t position = entry->position, slot = entry->slot, token = entry->token;
        uint32_t block = slot / BLOCK_ROWS, offset = slot % BLOCK_ROWS;
        uint32_t parent = position ? entry->previous / BLOCK_ROWS : 0;
        if (block >= links.blocks || parent >= links.blocks)
            error = "a slot lies outside the cache";
        else if (position >= context)
            error = "a position lies beyond the model's context";
        else {
            if (!offset)
                ((Word32 *)links.parents.buf)[block] = parent;
            ((Word32 *)links.tokens.buf)[slot] = token;
            ((Word32 *)links.sums.buf)[block * links.block_sums + offset] =
                term(token, key_of(offset)) + (offset ? 0 : term(parent, key_of(BLOCK_ROWS)));
        }
    }
    RELEASE(&table, &links.parents, &links.tokens, &links.sums);
    return error ? PyErr_Format(PyExc_IndexError, "%s", error) : Py_NewRef(Py_None);
}

static int chain_is_sound(const Links *links, uint32_t slot, uint32_t position) {
    size_t block = slot / BLOCK_ROWS, rows = slot % BLOCK_ROWS + 1;
    for (size_t left = position / BLOCK_ROWS + 1; left--; rows = BLOCK_ROWS) {
        if (block >= links->blocks)
            return 0;
        uint32_t parent = ((volatile Word32 *)links->parents.buf)[block];
        uint32_t excess = checksum((Word32 *)links->tokens.buf + block * BLOCK_ROWS, 4 * rows, 0);
        for (size_t row = 0; row < rows; row++)
            excess -= ((Word32 *)links->sums.buf)[block * links->block_sums + row];
        if (excess + term(parent, key_of(BLOCK_ROWS)))
            return 0;
        block = parent;
    }
    return 1;
}

static PyObject *links_are_sound(PyObject *module, PyObject *arguments) {
    Py_buffer table;
    Links links;
    Py_ssize_t context;
    if (!parse_links(arguments, &table, &links, &context))
        return NULL;
    const Entry *entries = table.buf;
    int sound = 1;
    for (size_t row = 0; sound && row < COUNT(table, Entry); row++) {
        uint32_t position = entries[row].position;
        if (is_last(entries, row, COUNT(table, Entry)))
            sound = position < context && chain_is_sound(&links, entries[row].slot, position);
    }
    RELEASE(&table, &links.parents, &links.tokens, &links.sums);
    return PyBool_FromLong(sound);
}
