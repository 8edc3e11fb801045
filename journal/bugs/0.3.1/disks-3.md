# disks-3: a first draft of our own went out with hidden words in its objects

- **Found by:** an independent reading of the code, and then a tester.
- **How it showed:** With `against: none`, hidden words in an equation or in alternative content went out. So did the value of a `SET` field, the tips of links, descriptions and the path of the template. The default export also kept our changes in text boxes, and the names on them.
- **Cause:** Only a turn filtered the XML, and it looked for hidden runs only in text boxes.
- **Fix:** One filter (`discreet.go`) reads all XML that a turn or a default export writes, in every part. Fields and parts go out only if they are on a list.
- **Cost:** After `none`, the default export lacks the draft's hidden words and properties, and fields such as `IF` and `DOCPROPERTY` go out as their words.
- **Test:** `TestWhatOurDraftDoesNotShowLeavesByNoWay` plants a word in each sort of place within each sort of part, and searches every byte of each way out, through three imports.
- **After a tester:** the choices of a hidden control, a smart tag's values and a fallback with other words still went out. The same test now plants the first two, and that of outside-1 the third.
- **What that left** is [embedded-1](embedded-1.md).
