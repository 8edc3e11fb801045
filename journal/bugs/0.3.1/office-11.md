# office-11: our rows broke the cells that span them

It has the cause and the fix of [office-3](office-3.md).
