# The baseline

The first commit that was marked as doing the main job from start to finish on real processes, with `quillmesh bench`'s checks passing.
Later versions are measured against it. The next commit records its hash and figures here.
