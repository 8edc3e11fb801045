# The words of a hidden text box went out

Status: fixed.

Word's Selection pane hides a shape by `hidden="1"` on its `docPr` or `cNvPr`, or by `visibility:hidden` in VML. An independent check put such a box in a file with other kinds of words that must stay behind. Only this one was in the clean export, and the new printout drew it. A turn of our own draft had it too.

The box now goes out with one empty paragraph, and the printout leaves out any hidden shape. The test is in `hidden_shapes_test.go`, and failed without the fix for both kinds of drawing and for one shape of a group.

| option | why not |
| --- | --- |
| Drop the whole shape | The check of a finished file counts objects, and would refuse the file. |
| Import it as hidden words | It would cover pictures too, but does nothing for documents that are already stored. |

A hidden picture's bytes still go out: see [hidden-picture-1](../../../docs/known-issues/hidden-picture-1.md). The files were written by hand, and not by Word.
