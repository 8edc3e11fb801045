# The words of a hidden text box went out

Status: fixed.

Word's Selection pane hides a shape by `hidden="1"` on its `docPr` or `cNvPr`, or by `visibility:hidden` in VML. An independent check put such a box in a file with other kinds of words that must stay behind. Only this one was in the clean export, and the new printout drew it. A turn of our own draft had it too.

The box now goes out with one empty paragraph, and the printout leaves out any hidden shape. The test is in `hidden_shapes_test.go`, and failed without the fix for both kinds of drawing and for one shape of a group.

| option | why not |
| --- | --- |
| Drop the whole shape | The check of a finished file counts objects, and would refuse the file. |
| Import it as hidden words | It would cover pictures too, but does nothing for documents that are already stored. |

## Pictures, WordArt and charts (hidden-picture-1)

The first fix emptied only text boxes, so a hidden picture's bytes still went out. The same rule now takes from a hidden shape whatever it would show: `blip`, `imagedata`, a filling, `textpath` and links. Nothing then names the picture's part, so the pruning that was already there drops it. The frame stays, and so the check of the finished file counts as many objects as before.

- A picture in a group says that it is hidden one level down, in `nvPicPr`. The clean export forgot that before it reached the picture itself.
- A chart's or a diagram's frame must name its part, so it becomes a blank picture instead.

All six kinds in the test leaked without the fix, in the clean export and in both turns. The files were written by hand, and Word has not opened the results.
