# outside-2: a clean export had its pictures' own properties

- **Found by:** a tester, with kinds of file that trouble other products.
- **How it showed:** A note within a picture's bytes went out in the file for signing.
- **Cause:** Pictures were copied as they came.
- **Fix:** The package `picture` takes comments, properties and previews out of a PNG, JPEG, GIF, TIFF or SVG, and keeps colours and orientation. **Left:** EMF and WMF, a picture that is damaged, and one of over 16 MiB that packs to under half.
- **Cost:** A clean export unpacks each picture.
- **Test:** `TestAPictureGoesOutForSigningWithoutItsOwnNotes`, `TestOnlyThePixelsAndTheirOrientationAreLeft`.
