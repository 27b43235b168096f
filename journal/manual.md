# The manual

## Problem

`docs/` had 34,000 words in one voice for three readers. A plant's engineer had no path from images to a verdict, and
met seeds, commit hashes and tuning constants before any term was defined. Its AUROC of 0.94 came from a split by image;
by physical tile it is 0.86.

## Decision

Guides and the reference stay in `docs/` under their old names, so that links from deployed files keep working. Mechanisms
went to `docs/internals/`, proofs to `docs/proofs/`, and the tables of single runs unchanged to `journal/runs-*.md`.

The tutorial's test executes the page's own code blocks. A separate example script would have been simpler, but could
drift from the page. With torch, it needs 5 GB and a download, so `make test` runs the same blocks with a stand-in extractor.

## Wrong guesses

- Raw pixels looked like a fair stand-in. Screening held the second station's upload, although both had the same
  distribution: the bore's edge is 4 to 5% of the patches, at 5 to 8 times the distances of the flat surface. Sorting the
  pixels or projecting them changed nothing. The ResNet's features pass. [Two other rules](screening-rule.md#features-with-a-heavy-tail) let faults pass.
- Torch's default of one thread for each core looked harmless. With 22 threads on an overloaded machine, 20 images had not
  finished after 4 minutes. With 2 threads, the whole tutorial took under 2 minutes.

## Shorter internals

By release 0.6.0 the architecture and the internals had 12,500 words, because each fix had added its exception to a page.
Compared with the source, most of those sentences repeated a docstring, a constant or a journal entry, and a
newcomer could not tell the invariants from them. The pages now have 4,000 words: the model, the invariants, the
formats and the module that has the rest. The facts that stood nowhere else moved into seven modules and three journal entries.

The proofs are unchanged, since every margin in them is needed, and the recovery procedures keep every step.

## Shorter guides and reference

The 20 pages for users had 22,500 words, and have about 14,300.

| Option | Result |
| --- | --- |
| Shorter sentences with the same content | Not tried. Few sentences were long; the trouble was their exceptions and pronouns |
| Fewer, merged pages | Not done. Little text was shared between pages, and deployed files link to their names |
| Keep what the reader does, and move the reference beside the code | Chosen |

Most of the saving came from three tables that repeated the product: the client's methods, the HTTP operations, and the
problems, alerts and metrics. Their pages fell from 6,500 words to about 2,400, and keep an index of the Python and
monitoring names. What only a table said moved into the docstring, `openapi.json`, the metric's `HELP` line or the alert's
`description`. `tests/test_manual.py` compares the index and every command line with the product.

The wrong guess was that tested examples are right. Following the pages on one part type with a real extractor showed that
the examples left out `--extractor-id`, although one page says to always set it. The tests had the same gap, which hid
[a bug in the search for near copies](bugs/node-queries-lack-the-part-types-identity.md).
