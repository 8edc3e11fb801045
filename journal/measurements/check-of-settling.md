# An independent check of settling
