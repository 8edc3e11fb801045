# Code generated from docs/openapi.json by "make generated". DO NOT EDIT.
"""The API's types, and a method for each call."""

from abc import ABC, abstractmethod
from typing import Any, NotRequired, TypedDict, cast

Wording = TypedDict("Wording", {
    "from": int,
    "text": str,
    "to": int,
})

AckAnswer = TypedDict("AckAnswer", {
    "current": NotRequired[Wording],
    "day": NotRequired[str],
    "duplicate": bool,
    "id": str,
    "overlap": NotRequired[bool],
    "owner": NotRequired[str],
    "state": str,
    "to_check": NotRequired[int],
    "tokens": NotRequired[int],
    "version": str,
})

AmendAnswer = TypedDict("AmendAnswer", {
    "duplicate": bool,
    "version": str,
})

AmendRequest = TypedDict("AmendRequest", {
    "author": NotRequired[str],
    "external": NotRequired[bool],
    "id": NotRequired[str],
    "revision": NotRequired[int],
    "text": NotRequired[str],
})

AwaitedNode = TypedDict("AwaitedNode", {
    "node": str,
    "remedy": str,
    "shards": int,
    "site": str,
})

BatchAnswer_Results = TypedDict("BatchAnswer_Results", {
    "cap": NotRequired[str],
    "code": NotRequired[str],
    "current": NotRequired[Wording],
    "day": NotRequired[str],
    "detail": NotRequired[str],
    "duplicate": NotRequired[bool],
    "id": NotRequired[str],
    "overlap": NotRequired[bool],
    "owner": NotRequired[str],
    "retry_after": NotRequired[int],
    "state": NotRequired[str],
    "status": int,
    "title": NotRequired[str],
    "to_check": NotRequired[int],
    "tokens": NotRequired[int],
    "type": NotRequired[str],
    "version": NotRequired[str],
})

BatchAnswer = TypedDict("BatchAnswer", {
    "results": list[BatchAnswer_Results],
})

Copy = TypedDict("Copy", {
    "from": int,
    "to": int,
    "version": str,
})

EditPatch = TypedDict("EditPatch", {
    "at": int,
    "copy": NotRequired[Copy],
    "delete": NotRequired[int],
    "insert": NotRequired[str],
})

BatchRequest_Edits = TypedDict("BatchRequest_Edits", {
    "author": NotRequired[str],
    "base": str,
    "compared": NotRequired[bool],
    "doc": str,
    "id": str,
    "mode": NotRequired[str],
    "patches": list[EditPatch],
    "reason": NotRequired[str],
    "reservation": NotRequired[str],
    "tokens": NotRequired[int],
})

BatchRequest = TypedDict("BatchRequest", {
    "edits": list[BatchRequest_Edits],
})

BeginSignInAnswer = TypedDict("BeginSignInAnswer", {
    "secret": str,
    "url": str,
})

BeginSignInRequest = TypedDict("BeginSignInRequest", {
    "redirect": str,
    "silent": NotRequired[bool],
})

Beneath = TypedDict("Beneath", {
    "at": int,
    "id": str,
    "old": str,
})

BudgetAnswer = TypedDict("BudgetAnswer", {
    "agent_limit": NotRequired[int],
    "day": str,
    "limit": NotRequired[int],
    "stale": bool,
    "used": NotRequired[int],
})

BudgetLimits = TypedDict("BudgetLimits", {
    "agent_limit": NotRequired[int],
    "limit": NotRequired[int],
})

CapAnswer = TypedDict("CapAnswer", {
    "conflict": NotRequired[bool],
    "day": NotRequired[str],
    "id": str,
    "limit": int | None,
    "partial": NotRequired[bool],
    "stale": bool,
    "used": int,
})

CapRequest = TypedDict("CapRequest", {
    "limit": int | None,
})

ListedCap = TypedDict("ListedCap", {
    "conflict": NotRequired[bool],
    "day": NotRequired[str],
    "id": str,
    "limit": int | None,
    "partial": NotRequired[bool],
    "used": int,
})

CapsAnswer = TypedDict("CapsAnswer", {
    "caps": list[ListedCap],
    "next": NotRequired[str],
    "stale": bool,
})

Patch = TypedDict("Patch", {
    "at": int,
    "delete": NotRequired[int],
    "insert": NotRequired[str],
})

CatchUpAnswer = TypedDict("CatchUpAnswer", {
    "others": list[Patch],
    "own": list[Patch],
    "own_deleted": list[Patch],
    "stale": bool,
    "version": str,
})

SentEdit = TypedDict("SentEdit", {
    "author": NotRequired[str],
    "base": str,
    "compared": bool,
    "id": str,
    "mode": NotRequired[str],
    "patches": list[Patch],
    "reason": NotRequired[str],
    "reservation": NotRequired[str],
    "tokens": NotRequired[int],
})

SliceObject = TypedDict("SliceObject", {
    "at": int,
    "holds": NotRequired[dict[str, Any]],
    "id": str,
    "order": NotRequired[int],
    "side": str,
    "unsure_by": NotRequired[str],
})

SliceParagraph = TypedDict("SliceParagraph", {
    "ids": NotRequired[list[str]],
    "like": NotRequired[str],
    "props": NotRequired[dict[str, str]],
})

Operation = TypedDict("Operation", {
    "after": NotRequired[bool],
    "at": NotRequired[int],
    "clear": NotRequired[bool],
    "columns": NotRequired[int],
    "deleted": NotRequired[bool],
    "from": NotRequired[int],
    "id": NotRequired[str],
    "if": NotRequired[dict[str, Any]],
    "kind": NotRequired[str],
    "look": NotRequired[dict[str, str]],
    "object": NotRequired[SliceObject],
    "of": NotRequired[str],
    "old": NotRequired[str],
    "op": str,
    "order": NotRequired[int],
    "paragraph": NotRequired[SliceParagraph],
    "props": NotRequired[dict[str, str]],
    "seen": NotRequired[SliceParagraph],
    "set": NotRequired[dict[str, Any]],
    "side": NotRequired[str],
    "target": NotRequired[str],
    "text": NotRequired[str],
    "to": NotRequired[int],
    "was": NotRequired[dict[str, str]],
})

SliceRun = TypedDict("SliceRun", {
    "length": int,
    "look": NotRequired[dict[str, str]],
})

Slice = TypedDict("Slice", {
    "document": str,
    "kinds": NotRequired[dict[str, str]],
    "last": NotRequired[SliceParagraph],
    "objects": NotRequired[list[SliceObject]],
    "paragraphs": NotRequired[list[SliceParagraph]],
    "runs": NotRequired[list[SliceRun]],
    "text": str,
})

StructurePatch = TypedDict("StructurePatch", {
    "at": int,
    "copy": NotRequired[Copy],
    "cut": NotRequired[bool],
    "delete": NotRequired[int],
    "insert": NotRequired[str],
    "slice": NotRequired[Slice],
})

StructureRequest = TypedDict("StructureRequest", {
    "author": NotRequired[str],
    "base": str,
    "exact": NotRequired[bool],
    "id": str,
    "mode": NotRequired[str],
    "operations": NotRequired[list[Operation]],
    "patches": NotRequired[list[StructurePatch]],
    "reason": NotRequired[str],
    "reservation": NotRequired[str],
    "retypes": NotRequired[bool],
    "tokens": NotRequired[int],
    "undo": NotRequired[bool],
})

CatchUpRequest = TypedDict("CatchUpRequest", {
    "after": NotRequired[str],
    "at": NotRequired[str],
    "own": NotRequired[list[SentEdit]],
    "own_structure": NotRequired[list[StructureRequest]],
    "since": str,
})

CellView = TypedDict("CellView", {
    "cell": str,
    "column": int,
    "column_span": int,
    "covered": NotRequired[bool],
    "row": str,
    "row_span": int,
    "shade": NotRequired[str],
    "table": str,
})

ChargeAnswer = TypedDict("ChargeAnswer", {
    "cache_read": NotRequired[int],
    "cache_write": NotRequired[int],
    "call": NotRequired[str],
    "cost": NotRequired[int],
    "doc": str,
    "for": NotRequired[str],
    "hidden": NotRequired[bool],
    "id": str,
    "input": NotRequired[int],
    "matter": NotRequired[str],
    "model": NotRequired[str],
    "output": NotRequired[int],
    "time": NotRequired[str],
    "tokens": int,
    "unknown": NotRequired[int],
})

Reply = TypedDict("Reply", {
    "agent": bool,
    "author": str,
    "external": bool,
    "from_file": bool,
    "id": str,
    "in_doubt": NotRequired[bool],
    "mentions": NotRequired[list[str]],
    "revision": int,
    "text": str,
    "time": str,
})

Thread = TypedDict("Thread", {
    "agent": bool,
    "author": str,
    "external": bool,
    "from": int,
    "from_file": bool,
    "id": str,
    "in_doubt": NotRequired[bool],
    "mentions": NotRequired[list[str]],
    "quote": str,
    "replies": list[Reply],
    "resolved": bool,
    "resolved_by": NotRequired[str],
    "revision": int,
    "text": str,
    "time": str,
    "to": int,
    "unsure": NotRequired[bool],
})

Heading = TypedDict("Heading", {
    "from": int,
    "label": NotRequired[str],
    "level": int,
    "title": str,
    "to": int,
})

ObjectView = TypedDict("ObjectView", {
    "at": int,
    "id": str,
    "kind": str,
    "label": NotRequired[str],
    "text": NotRequired[str],
})

Field = TypedDict("Field", {
    "from": int,
    "id": str,
    "kind": str,
    "target": NotRequired[str],
    "target_at": NotRequired[int],
    "to": int,
    "value": NotRequired[str],
})

ClauseParagraph = TypedDict("ClauseParagraph", {
    "from": int,
    "label": NotRequired[str],
    "notes": NotRequired[list[ObjectView]],
    "references": NotRequired[list[Field]],
    "text": str,
    "to": int,
})

SuggestedFormat = TypedDict("SuggestedFormat", {
    "from": int,
    "look": NotRequired[dict[str, str]],
    "paragraph": NotRequired[dict[str, str]],
    "to": int,
})

InPart = TypedDict("InPart", {
    "at": int,
    "id": str,
    "text": str,
})

SuggestedObject = TypedDict("SuggestedObject", {
    "change": str,
    "id": str,
    "kind": str,
    "text": NotRequired[str],
})

SuggestedPatch = TypedDict("SuggestedPatch", {
    "at": int,
    "labels": NotRequired[list[str]],
    "new": str,
    "old": str,
    "slice": NotRequired[Slice],
})

Suggestion = TypedDict("Suggestion", {
    "agent": bool,
    "at": NotRequired[int],
    "author": str,
    "cut": NotRequired[bool],
    "formats": NotRequired[list[SuggestedFormat]],
    "id": str,
    "in": NotRequired[InPart],
    "objects": NotRequired[list[SuggestedObject]],
    "on": NotRequired[Beneath],
    "part": NotRequired[str],
    "patches": list[SuggestedPatch],
    "reason": str,
    "state": str,
    "theirs": NotRequired[bool],
    "time": str,
    "untracked": NotRequired[bool],
})

ClauseAnswer = TypedDict("ClauseAnswer", {
    "comments": list[Thread],
    "from": int,
    "headings": list[Heading],
    "length": int,
    "more": NotRequired[bool],
    "next": NotRequired[int],
    "number": NotRequired[str],
    "paragraphs": list[ClauseParagraph],
    "stale": bool,
    "staleness_ms": int,
    "suggestions": list[Suggestion],
    "to": int,
    "version": str,
})

NodeSummary = TypedDict("NodeSummary", {
    "name": str,
    "up": bool,
    "url": NotRequired[str],
})

SiteSummary = TypedDict("SiteSummary", {
    "awaited": NotRequired[bool],
    "behind": int,
    "lag_ms": int,
    "name": str,
    "nodes": list[NodeSummary],
    "relayed": NotRequired[bool],
    "rtt_ms": float,
    "up": bool,
})

OverrideCost = TypedDict("OverrideCost", {
    "risk": str,
    "sites": NotRequired[list[str]],
})

WritesWait = TypedDict("WritesWait", {
    "for": NotRequired[list[str]],
    "override": OverrideCost,
    "paid_edits_stopped": bool,
    "shards": int,
})

ClusterAnswer = TypedDict("ClusterAnswer", {
    "backfilled": bool,
    "clocks": NotRequired[list[str]],
    "node": str,
    "ready": bool,
    "site": str,
    "sites": list[SiteSummary],
    "waiting": NotRequired[list[str]],
    "waiting_shards": NotRequired[int],
    "writes_wait": NotRequired[WritesWait],
})

CommentAnswer = TypedDict("CommentAnswer", {
    "duplicate": bool,
    "id": str,
    "version": str,
})

CommentRequest = TypedDict("CommentRequest", {
    "author": NotRequired[str],
    "base": NotRequired[str],
    "external": NotRequired[bool],
    "from": NotRequired[int],
    "id": str,
    "mentions": NotRequired[list[str]],
    "reply_to": NotRequired[str],
    "text": str,
    "to": NotRequired[int],
})

CommentsAnswer = TypedDict("CommentsAnswer", {
    "comments": list[Thread],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

Rival = TypedDict("Rival", {
    "author": str,
    "deleted": NotRequired[str],
    "id": str,
    "scattered": NotRequired[bool],
    "text": str,
})

ConflictWording = TypedDict("ConflictWording", {
    "author": str,
    "text": str,
})

Conflict = TypedDict("Conflict", {
    "before": NotRequired[str],
    "cut": NotRequired[bool],
    "from": int,
    "id": str,
    "original": str,
    "rivals": list[Rival],
    "to": int,
    "wordings": list[ConflictWording],
    "words_only": NotRequired[bool],
})

ConflictsAnswer = TypedDict("ConflictsAnswer", {
    "conflicts": list[Conflict],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

CounterRequest = TypedDict("CounterRequest", {
    "author": NotRequired[str],
    "base": str,
    "id": str,
    "old": NotRequired[str],
    "text": str,
})

CreateAnswer = TypedDict("CreateAnswer", {
    "version": str,
})

Credential = TypedDict("Credential", {
    "after": NotRequired[str],
    "docs": NotRequired[list[str]],
    "expires": str,
    "follows": NotRequired[bool],
    "groups": NotRequired[list[str]],
    "id": str,
    "issued": str,
    "name": str,
    "reads": NotRequired[list[str]],
    "real_name": NotRequired[str],
    "role": str,
    "sign_on": NotRequired[bool],
})

ListedCredential = TypedDict("ListedCredential", {
    "after": NotRequired[str],
    "docs": NotRequired[list[str]],
    "expires": str,
    "follows": NotRequired[bool],
    "groups": NotRequired[list[str]],
    "id": str,
    "issued": str,
    "name": str,
    "reads": NotRequired[list[str]],
    "real_name": NotRequired[str],
    "revoked": bool,
    "role": str,
    "sign_on": NotRequired[bool],
})

CredentialsAnswer = TypedDict("CredentialsAnswer", {
    "credentials": list[ListedCredential],
    "next": NotRequired[str],
})

CursorRequest = TypedDict("CursorRequest", {
    "anchor": int,
    "gone": NotRequired[bool],
    "head": int,
    "id": str,
    "name": NotRequired[str],
    "version": NotRequired[str],
})

Dated = TypedDict("Dated", {
    "author": str,
    "name": str,
    "time": NotRequired[str],
    "version": str,
})

DecisionAnswer = TypedDict("DecisionAnswer", {
    "state": str,
    "version": str,
})

DiskStatus = TypedDict("DiskStatus", {
    "free_bytes": int,
    "reserve_bytes": int,
    "warning": NotRequired[str],
})

Open = TypedDict("Open", {
    "comments": int,
    "conflicts": int,
    "suggestions": int,
    "to_check": int,
})

DocumentAnswer = TypedDict("DocumentAnswer", {
    "changed": NotRequired[str],
    "matter": NotRequired[str],
    "name": str,
    "open": NotRequired[Open],
    "stale": bool,
    "title": NotRequired[str],
    "unseen": NotRequired[bool],
})

DrainRequest = TypedDict("DrainRequest", {
    "drain": bool,
})

Dropped = TypedDict("Dropped", {
    "count": int,
    "what": str,
})

EditRequest = TypedDict("EditRequest", {
    "author": NotRequired[str],
    "base": str,
    "compared": NotRequired[bool],
    "id": str,
    "mode": NotRequired[str],
    "patches": list[EditPatch],
    "reason": NotRequired[str],
    "reservation": NotRequired[str],
    "tokens": NotRequired[int],
})

Event = TypedDict("Event", {
    "doc": NotRequired[str],
    "kind": str,
    "matter": NotRequired[str],
    "version": NotRequired[str],
})

EventsAnswer = TypedDict("EventsAnswer", {
    "events": list[Event],
    "more": bool,
    "next": str,
    "stale": bool,
})

FilingAnswer = TypedDict("FilingAnswer", {
    "also_in": NotRequired[list[str]],
    "conflict": NotRequired[bool],
    "matter": str,
    "stale": bool,
})

FilingRequest = TypedDict("FilingRequest", {
    "ahead": NotRequired[bool],
    "matter": str,
})

Hit = TypedDict("Hit", {
    "doc": str,
    "excerpt": str,
    "excerpt_from": int,
    "from": int,
    "label": NotRequired[str],
    "matter": NotRequired[str],
    "to": int,
    "version": str,
})

FindAnswer = TypedDict("FindAnswer", {
    "matches": list[Hit],
    "next": NotRequired[str],
    "partial": NotRequired[bool],
    "stale": bool,
})

FinishSignInRequest = TypedDict("FinishSignInRequest", {
    "code": str,
    "redirect": str,
    "secret": str,
    "state": str,
})

FormatRequest = TypedDict("FormatRequest", {
    "format": int,
})

FormatStatus = TypedDict("FormatStatus", {
    "held_by": NotRequired[list[str]],
    "newest": int,
    "on": int,
})

GivenUp = TypedDict("GivenUp", {
    "lifts": int,
    "settings": NotRequired[int],
    "shares": int,
})

HistoryPatch = TypedDict("HistoryPatch", {
    "deleted": str,
    "inserted": str,
})

HistoryEntry = TypedDict("HistoryEntry", {
    "agent": bool,
    "author": str,
    "decided_by": NotRequired[str],
    "edits": NotRequired[int],
    "formatting": NotRequired[bool],
    "id": str,
    "patches": list[HistoryPatch],
    "reason": NotRequired[str],
    "rejection": NotRequired[str],
    "since": NotRequired[str],
    "state": str,
    "time": str,
    "tokens": int,
    "truncated": NotRequired[bool],
    "version": str,
})

HistoryAnswer = TypedDict("HistoryAnswer", {
    "entries": list[HistoryEntry],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

ListedHold = TypedDict("ListedHold", {
    "credential": NotRequired[str],
    "day": str,
    "doc": str,
    "expires": str,
    "holder": str,
    "id": str,
    "model": NotRequired[str],
    "reservation": str,
    "tokens": int,
})

HoldsAnswer = TypedDict("HoldsAnswer", {
    "holds": list[ListedHold],
    "next": NotRequired[str],
    "stale": bool,
})

KeptCatalog = TypedDict("KeptCatalog", {
    "count": int,
    "what": str,
})

ImportAnswer = TypedDict("ImportAnswer", {
    "comments": int,
    "hidden": int,
    "kept": list[KeptCatalog],
    "paragraphs": int,
    "suggestions": int,
    "version": str,
})

ItemToCheck = TypedDict("ItemToCheck", {
    "at": NotRequired[int],
    "edit": str,
    "id": str,
    "kind": str,
    "reason": str,
    "rivals": NotRequired[list[str]],
    "state": str,
    "target_at": NotRequired[int],
    "text": str,
    "to": NotRequired[int],
    "value": NotRequired[str],
})

LegalHoldAnswer = TypedDict("LegalHoldAnswer", {
    "held": bool,
})

LegalHoldRequest = TypedDict("LegalHoldRequest", {
    "held": NotRequired[bool],
})

LegalHoldState = TypedDict("LegalHoldState", {
    "held": bool,
    "stale": NotRequired[bool],
})

LimitAnswer = TypedDict("LimitAnswer", {
    "limit": int,
    "stale": bool,
})

LimitRequest = TypedDict("LimitRequest", {
    "limit": int,
})

Line = TypedDict("Line", {
    "action": str,
    "count": NotRequired[int],
    "credential": NotRequired[Credential],
    "detail": NotRequired[str],
    "doc": str,
    "from": NotRequired[str],
    "next": str,
    "site": str,
    "time": str,
    "who": str,
})

ListedDocument = TypedDict("ListedDocument", {
    "changed": NotRequired[str],
    "matter": NotRequired[str],
    "name": str,
    "open": NotRequired[Open],
    "title": NotRequired[str],
    "unseen": NotRequired[bool],
})

ListAnswer = TypedDict("ListAnswer", {
    "docs": list[ListedDocument],
    "next": NotRequired[str],
    "partial": NotRequired[bool],
    "stale": bool,
})

ListView = TypedDict("ListView", {
    "id": str,
    "labels": list[str],
})

TeamMember = TypedDict("TeamMember", {
    "group": NotRequired[str],
    "name": NotRequired[str],
    "role": str,
})

ListedMatter = TypedDict("ListedMatter", {
    "client": str,
    "conflict": NotRequired[bool],
    "id": str,
    "providers": NotRequired[list[str]],
    "restricted": bool,
    "team": list[TeamMember],
    "title": str,
})

ListedShare = TypedDict("ListedShare", {
    "at": str,
    "by": str,
    "group": NotRequired[str],
    "id": str,
    "name": NotRequired[str],
    "role": str,
})

ListedWall = TypedDict("ListedWall", {
    "at": str,
    "by": str,
    "docs": list[str],
    "groups": NotRequired[list[str]],
    "id": str,
    "names": NotRequired[list[str]],
    "reason": NotRequired[str],
})

Match = TypedDict("Match", {
    "after": str,
    "before": str,
    "from": int,
    "heading": NotRequired[str],
    "label": NotRequired[str],
    "text": str,
    "to": int,
})

MatterAnswer = TypedDict("MatterAnswer", {
    "client": str,
    "conflict": NotRequired[bool],
    "id": str,
    "providers": NotRequired[list[str]],
    "restricted": bool,
    "stale": bool,
    "team": list[TeamMember],
    "title": str,
})

MatterSettings = TypedDict("MatterSettings", {
    "client": NotRequired[str],
    "providers": NotRequired[list[str]],
    "restricted": NotRequired[bool],
    "team": NotRequired[list[TeamMember]],
    "title": NotRequired[str],
})

MattersAnswer = TypedDict("MattersAnswer", {
    "matters": list[ListedMatter],
    "next": NotRequired[str],
    "stale": bool,
})

MeAnswer = TypedDict("MeAnswer", {
    "author": NotRequired[str],
    "docs": list[str],
    "groups": NotRequired[list[str]],
    "may_edit": NotRequired[bool],
    "may_share": NotRequired[bool],
    "name": str,
    "real_name": NotRequired[str],
    "role": str,
    "secure": bool,
    "suggest_only": NotRequired[bool],
})

Member = TypedDict("Member", {
    "node": str,
    "public_url": NotRequired[str],
    "site": str,
    "url": NotRequired[str],
})

MemoryShare = TypedDict("MemoryShare", {
    "limit_bytes": int,
    "name": str,
    "used_bytes": int,
})

MemoryStatus = TypedDict("MemoryStatus", {
    "budget_bytes": int,
    "least_budget_bytes": int,
    "shares": list[MemoryShare],
    "warning": NotRequired[str],
})

Price = TypedDict("Price", {
    "cache_read": int,
    "cache_write": int,
    "from": str,
    "input": int,
    "output": int,
})

ModelPrices = TypedDict("ModelPrices", {
    "conflict": NotRequired[bool],
    "model": str,
    "prices": list[Price],
})

NameRequest = TypedDict("NameRequest", {
    "author": NotRequired[str],
    "version": str,
})

NamedText = TypedDict("NamedText", {
    "author": str,
    "name": str,
    "text": str,
    "version": str,
})

NamedVersion = TypedDict("NamedVersion", {
    "author": str,
    "name": str,
    "version": str,
})

NamedVersionAnswer = TypedDict("NamedVersionAnswer", {
    "author": str,
    "name": str,
    "rivals": NotRequired[list[NamedText]],
    "stale": bool,
    "text": str,
    "version": str,
})

NodeStatus = TypedDict("NodeStatus", {
    "build": NotRequired[str],
    "draining": NotRequired[bool],
    "failing": NotRequired[bool],
    "memory_bytes": NotRequired[int],
    "node": str,
    "reads_format": NotRequired[int],
    "refused": NotRequired[str],
    "relayed": NotRequired[bool],
    "round_trip_ms": float,
    "shards": int,
    "site": str,
    "slow_disk": NotRequired[bool],
    "up": bool,
    "url": NotRequired[str],
})

NodesAnswer = TypedDict("NodesAnswer", {
    "nodes": list[Member],
})

OutlineAnswer = TypedDict("OutlineAnswer", {
    "headings": list[Heading],
    "length": int,
    "next": NotRequired[int],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

Overruled = TypedDict("Overruled", {
    "author": str,
    "outdated": bool,
    "text": str,
})

RunView = TypedDict("RunView", {
    "format": dict[str, Any],
    "from": int,
    "to": int,
})

ParagraphView = TypedDict("ParagraphView", {
    "cells": NotRequired[list[CellView]],
    "fields": NotRequired[list[Field]],
    "format": NotRequired[dict[str, Any]],
    "from": int,
    "id": NotRequired[str],
    "label": NotRequired[str],
    "number": NotRequired[str],
    "objects": NotRequired[list[ObjectView]],
    "runs": NotRequired[list[RunView]],
    "text": str,
    "to": int,
})

Passage = TypedDict("Passage", {
    "agent": NotRequired[bool],
    "author": str,
    "from": int,
    "overlap": NotRequired[bool],
    "to": int,
})

PassagesAnswer = TypedDict("PassagesAnswer", {
    "length": int,
    "passages": list[Passage],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

PastTextAnswer = TypedDict("PastTextAnswer", {
    "length": int,
    "stale": bool,
    "text": str,
    "version": str,
})

PoolAnswer = TypedDict("PoolAnswer", {
    "day": str,
    "held": int,
    "limit": int,
    "overrun": NotRequired[int],
    "owed": NotRequired[int],
    "spent": int,
    "stale": bool,
    "unrecovered": NotRequired[int],
})

SentChange = TypedDict("SentChange", {
    "after": str,
    "author": str,
    "before": str,
    "format": NotRequired[bool],
    "new": str,
    "old": str,
    "ours": bool,
    "part": NotRequired[str],
})

SentRemark = TypedDict("SentRemark", {
    "author": str,
    "text": str,
})

SentComment = TypedDict("SentComment", {
    "author": str,
    "quote": str,
    "replies": list[SentRemark],
    "text": str,
})

PreviewAnswer_Withheld = TypedDict("PreviewAnswer_Withheld", {
    "comments": int,
    "suggestions": int,
})

PreviewAnswer = TypedDict("PreviewAnswer", {
    "changes": list[SentChange],
    "comments": list[SentComment],
    "cut": bool,
    "overruled": list[Overruled],
    "same_text": NotRequired[bool],
    "unmarked": NotRequired[bool],
    "version": str,
    "warning": NotRequired[str],
    "withheld": PreviewAnswer_Withheld,
})

PriceListAnswer = TypedDict("PriceListAnswer", {
    "models": list[ModelPrices],
    "next": NotRequired[str],
    "stale": bool,
})

PricesAnswer = TypedDict("PricesAnswer", {
    "conflict": NotRequired[bool],
    "model": str,
    "prices": list[Price],
    "stale": bool,
})

PricesRequest = TypedDict("PricesRequest", {
    "prices": list[Price],
})

PrintedRun = TypedDict("PrintedRun", {
    "count": NotRequired[str],
    "crop": NotRequired[list[float]],
    "height": NotRequired[float],
    "picture": NotRequired[str],
    "text": NotRequired[str],
    "undrawn": NotRequired[str],
    "width": NotRequired[float],
})

PrintedMargin = TypedDict("PrintedMargin", {
    "centre": list[PrintedRun],
    "left": list[PrintedRun],
    "right": list[PrintedRun],
    "watermark": NotRequired[str],
})

PrintedMargins = TypedDict("PrintedMargins", {
    "even": PrintedMargin,
    "first": PrintedMargin,
    "usual": PrintedMargin,
})

PrintedSection = TypedDict("PrintedSection", {
    "first_page": NotRequired[int],
    "footer": PrintedMargins,
    "from": int,
    "header": PrintedMargins,
    "page_format": NotRequired[str],
})

Printout = TypedDict("Printout", {
    "objects": dict[str, list[PrintedRun]],
    "pictures": dict[str, str],
    "sections": list[PrintedSection],
})

ProblemAnswer = TypedDict("ProblemAnswer", {
    "cap": NotRequired[str],
    "code": str,
    "detail": str,
    "matches": NotRequired[list[Match]],
    "status": int,
    "title": str,
    "type": str,
})

ReadAnswer = TypedDict("ReadAnswer", {
    "length": int,
    "site": str,
    "stale": bool,
    "staleness_ms": int,
    "text": str,
    "version": str,
})

Recognised = TypedDict("Recognised", {
    "how": str,
    "ours": NotRequired[bool],
    "turn": NotRequired[str],
})

RedlineChange = TypedDict("RedlineChange", {
    "after": str,
    "at": int,
    "before": str,
    "deleted": str,
    "inserted": str,
    "new_at": int,
})

RedlineAnswer = TypedDict("RedlineAnswer", {
    "changes": list[RedlineChange],
    "from": str,
    "stale": bool,
    "to": str,
})

RejectRequest = TypedDict("RejectRequest", {
    "author": NotRequired[str],
    "reason": NotRequired[str],
})

ReopenRequest = TypedDict("ReopenRequest", {
    "restores": list[str],
})

ReplaceRequest = TypedDict("ReplaceRequest", {
    "author": NotRequired[str],
    "base": str,
    "from": NotRequired[int],
    "id": str,
    "mode": NotRequired[str],
    "new": str,
    "old": str,
    "reason": NotRequired[str],
    "reservation": NotRequired[str],
    "to": NotRequired[int],
    "tokens": NotRequired[int],
})

ReplyCounts = TypedDict("ReplyCounts", {
    "comments": int,
    "same_text": NotRequired[bool],
    "suggestions": int,
    "unmarked": NotRequired[bool],
    "untracked": int,
    "warning": NotRequired[str],
})

ReserveAnswer = TypedDict("ReserveAnswer", {
    "day": str,
    "expires": str,
    "id": str,
    "reservation": str,
    "site": str,
    "tokens": int,
})

ReserveRequest = TypedDict("ReserveRequest", {
    "id": str,
    "tokens": int,
    "ttl_ms": NotRequired[int],
})

ResolvedAnswer = TypedDict("ResolvedAnswer", {
    "resolved": bool,
    "version": str,
})

RestorationRequest = TypedDict("RestorationRequest", {
    "author": NotRequired[str],
    "base": str,
    "id": str,
    "reason": NotRequired[str],
    "version": str,
})

RestoreEditRequest = TypedDict("RestoreEditRequest", {
    "agent": NotRequired[bool],
    "author": str,
    "base": str,
    "id": str,
    "patches": list[Patch],
})

RetentionAnswer = TypedDict("RetentionAnswer", {
    "seconds": NotRequired[int],
    "stale": bool,
})

RetentionRequest = TypedDict("RetentionRequest", {
    "seconds": int,
})

RevertAnswer = TypedDict("RevertAnswer", {
    "duplicate": bool,
    "id": str,
    "suggestions": list[str],
    "version": str,
})

RevertRequest = TypedDict("RevertRequest", {
    "author": str,
    "base": NotRequired[str],
    "by": NotRequired[str],
    "id": str,
    "since": str,
})

Revocation = TypedDict("Revocation", {
    "at": NotRequired[str],
    "id": NotRequired[str],
    "name": NotRequired[str],
    "until": NotRequired[str],
})

RevocationsAnswer = TypedDict("RevocationsAnswer", {
    "revocations": list[Revocation],
    "stale": bool,
})

RevokeAnswer = TypedDict("RevokeAnswer", {
    "at": NotRequired[str],
    "confirmed": bool,
    "id": NotRequired[str],
    "name": NotRequired[str],
    "seen": bool,
    "until": NotRequired[str],
    "waiting": list[str],
})

RevokeRequest = TypedDict("RevokeRequest", {
    "id": NotRequired[str],
    "name": NotRequired[str],
})

SearchAnswer = TypedDict("SearchAnswer", {
    "length": int,
    "matches": list[Match],
    "next": NotRequired[int],
    "stale": bool,
    "staleness_ms": int,
    "total": int,
    "version": str,
})

SeenAnswer = TypedDict("SeenAnswer", {
    "stale": NotRequired[bool],
    "version": NotRequired[str],
})

SeenRequest = TypedDict("SeenRequest", {
    "version": str,
})

SettleRequest = TypedDict("SettleRequest", {
    "author": NotRequired[str],
    "base": str,
    "id": str,
    "reason": NotRequired[str],
    "text": str,
})

ShardWait = TypedDict("ShardWait", {
    "for": NotRequired[list[str]],
    "lasts": bool,
    "override": OverrideCost,
})

ShardStatus = TypedDict("ShardStatus", {
    "applied": list[int],
    "backfilled": bool,
    "bad_disks": NotRequired[list[str]],
    "docs": int,
    "epoch": int,
    "erasures": NotRequired[bool],
    "full_copy_in_seconds": NotRequired[int],
    "given_up": NotRequired[int],
    "lacks_audit_log": NotRequired[bool],
    "lacks_texts": NotRequired[bool],
    "lag": NotRequired[dict[str, int]],
    "moving_to": NotRequired[str],
    "node": str,
    "quota": int,
    "retired": NotRequired[str],
    "roster": list[str],
    "shard": int,
    "staleness_ms": int,
    "state": str,
    "wait": NotRequired[ShardWait],
    "waiting": NotRequired[str],
})

ShareRequest = TypedDict("ShareRequest", {
    "group": NotRequired[str],
    "name": NotRequired[str],
    "role": str,
})

SharesAnswer = TypedDict("SharesAnswer", {
    "next": NotRequired[str],
    "shares": list[ListedShare],
    "stale": bool,
})

SignInAnswer = TypedDict("SignInAnswer", {
    "credential": str,
})

SignOnAnswer = TypedDict("SignOnAnswer", {
    "offered": bool,
})

SiteRequest = TypedDict("SiteRequest", {
    "site": str,
})

SliceAnswer = TypedDict("SliceAnswer", {
    "length": int,
    "slice": Slice,
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

SpendRow = TypedDict("SpendRow", {
    "agent": NotRequired[str],
    "cache_read": int,
    "cache_write": int,
    "charges": int,
    "cost": int,
    "day": NotRequired[str],
    "declared": int,
    "doc": NotRequired[str],
    "for": NotRequired[str],
    "hidden": NotRequired[int],
    "input": int,
    "matter": NotRequired[str],
    "measured": int,
    "model": NotRequired[str],
    "output": int,
    "tokens": int,
    "unknown": int,
    "unpriced": int,
})

SpendAnswer = TypedDict("SpendAnswer", {
    "days": list[str],
    "final": NotRequired[bool],
    "next": NotRequired[str],
    "rows": list[SpendRow],
    "stale": bool,
})

Spender = TypedDict("Spender", {
    "name": str,
    "spent": int,
})

SpreadAnswer = TypedDict("SpreadAnswer", {
    "confirmed": bool,
    "waiting": list[str],
})

Status = TypedDict("Status", {
    "access_given_up": NotRequired[GivenUp],
    "awaited": NotRequired[list[AwaitedNode]],
    "backfilled": bool,
    "clocks": NotRequired[list[str]],
    "disk": DiskStatus,
    "format": FormatStatus,
    "full_copy_in_seconds": NotRequired[int],
    "memory": MemoryStatus,
    "node": str,
    "nodes": list[NodeStatus],
    "ready": bool,
    "restores": NotRequired[list[str]],
    "serving": str,
    "shards": list[ShardStatus],
    "site": str,
    "sites": list[str],
    "waiting": NotRequired[list[str]],
    "writes_wait": NotRequired[WritesWait],
})

StructureAck = TypedDict("StructureAck", {
    "current": NotRequired[Wording],
    "day": NotRequired[str],
    "dropped": NotRequired[list[Dropped]],
    "duplicate": bool,
    "id": str,
    "overlap": NotRequired[bool],
    "owner": NotRequired[str],
    "state": str,
    "to_check": NotRequired[int],
    "tokens": NotRequired[int],
    "version": str,
})

TableView = TypedDict("TableView", {
    "borders": bool,
    "from": int,
    "to": int,
    "widths": list[float],
})

StructureAnswer = TypedDict("StructureAnswer", {
    "had_structure": NotRequired[bool],
    "length": int,
    "next": NotRequired[int],
    "paragraphs": list[ParagraphView],
    "stale": bool,
    "staleness_ms": int,
    "structured": bool,
    "tables": NotRequired[dict[str, TableView]],
    "version": str,
    "word": bool,
})

StyleView = TypedDict("StyleView", {
    "id": str,
    "kind": str,
    "name": str,
    "paragraph": NotRequired[dict[str, Any]],
    "text": NotRequired[dict[str, Any]],
})

StylesAnswer = TypedDict("StylesAnswer", {
    "default_style": str,
    "kept": list[KeptCatalog],
    "length": int,
    "lists": list[ListView],
    "stale": bool,
    "staleness_ms": int,
    "styles": list[StyleView],
    "version": str,
    "word": bool,
})

SuggestionsAnswer = TypedDict("SuggestionsAnswer", {
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "suggestions": list[Suggestion],
    "version": str,
})

TitleAnswer = TypedDict("TitleAnswer", {
    "version": str,
})

TitleRequest = TypedDict("TitleRequest", {
    "author": NotRequired[str],
    "title": str,
})

ToCheckAnswer = TypedDict("ToCheckAnswer", {
    "items": list[ItemToCheck],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

TurnReply = TypedDict("TurnReply", {
    "by": str,
    "comments": int,
    "id": str,
    "suggestions": int,
    "time": str,
    "unmarked": NotRequired[bool],
    "untracked": int,
    "warning": NotRequired[str],
})

Turn = TypedDict("Turn", {
    "against": str,
    "as": str,
    "by": str,
    "id": str,
    "replies": list[TurnReply],
    "time": str,
    "version": str,
})

TurnAnswer = TypedDict("TurnAnswer", {
    "id": str,
    "version": str,
})

TurnRequest = TypedDict("TurnRequest", {
    "against": NotRequired[str],
    "as": NotRequired[str],
    "author": NotRequired[str],
    "force": NotRequired[bool],
    "id": str,
    "version": NotRequired[str],
})

TurnsAnswer = TypedDict("TurnsAnswer", {
    "imported": bool,
    "needs_against": bool,
    "next": NotRequired[str],
    "turns": list[Turn],
})

UsageAnswer = TypedDict("UsageAnswer", {
    "agents": list[Spender],
    "day": str,
    "held": int,
    "limit": int,
    "overrun": NotRequired[int],
    "owed": NotRequired[int],
    "sites": list[Spender],
    "spent": int,
    "stale": bool,
    "unrecovered": NotRequired[int],
})

VersionsAnswer = TypedDict("VersionsAnswer", {
    "stale": bool,
    "versions": list[Dated],
})

WaitingAnswer = TypedDict("WaitingAnswer", {
    "waiting": list[str],
})

WallRequest = TypedDict("WallRequest", {
    "docs": list[str],
    "groups": NotRequired[list[str]],
    "names": NotRequired[list[str]],
    "reason": NotRequired[str],
})

WallsAnswer = TypedDict("WallsAnswer", {
    "next": NotRequired[str],
    "stale": bool,
    "walls": list[ListedWall],
})

WatchPatch = TypedDict("WatchPatch", {
    "at": int,
    "delete": NotRequired[int],
    "insert": NotRequired[str],
})

WatchEdit = TypedDict("WatchEdit", {
    "act": NotRequired[str],
    "agent": NotRequired[bool],
    "author": NotRequired[str],
    "comments": NotRequired[bool],
    "id": NotRequired[str],
    "overlap": NotRequired[bool],
    "patches": list[WatchPatch],
    "structure": NotRequired[bool],
    "subject": NotRequired[str],
    "suggestions": NotRequired[bool],
})

WatchChange = TypedDict("WatchChange", {
    "edits": list[WatchEdit],
    "from": NotRequired[int],
    "version": str,
})

WatchCursor = TypedDict("WatchCursor", {
    "anchor": int,
    "gone": NotRequired[bool],
    "head": int,
    "id": str,
    "name": NotRequired[str],
    "site": str,
    "version": NotRequired[str],
})

WatchReset = TypedDict("WatchReset", {
    "from": NotRequired[int],
    "text": str,
    "version": str,
})

WatchStatus = TypedDict("WatchStatus", {
    "from": NotRequired[int],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})


class Calls(ABC):
    @abstractmethod
    def _call(
        self, method: str, route: str, path: dict[str, str], query: dict[str, Any], body: dict[str, Any]
    ) -> object: ...

    def list_documents(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        q: str | None = None,
        order: str | None = None,
        matter: str | None = None,
        needs: str | None = None,
        author: str | None = None,
        fresh: bool | None = None,
    ) -> ListAnswer:
        """List or search documents, in pages."""
        return cast(ListAnswer, self._call(
            "GET", "/v1/docs", {},
            query={"after": after, "limit": limit, "q": q, "order": order, "matter": matter, "needs": needs, "author": author, "fresh": fresh},
            body={},
        ))

    def read(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        local: bool | None = None,
    ) -> ReadAnswer:
        """Read a document, or a range of it."""
        return cast(ReadAnswer, self._call(
            "GET", "/v1/docs/{doc}", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "local": local},
            body={},
        ))

    def create_document(
        self,
        doc: str,
        *,
        matter: str | None = None,
    ) -> CreateAnswer:
        """Create an empty document, unless it exists."""
        return cast(CreateAnswer, self._call(
            "PUT", "/v1/docs/{doc}", {"doc": doc},
            query={"matter": matter},
            body={},
        ))

    def read_clause(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        number: str | None = None,
        around: int | None = None,
    ) -> ClauseAnswer:
        """Read a clause with its numbers, notes, comments and pending changes."""
        return cast(ClauseAnswer, self._call(
            "GET", "/v1/docs/{doc}/clause", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "number": number, "around": around},
            body={},
        ))

    def list_comments(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> CommentsAnswer:
        """List comments with their replies, in pages."""
        return cast(CommentsAnswer, self._call(
            "GET", "/v1/docs/{doc}/comments", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit},
            body={},
        ))

    def comment(
        self,
        doc: str,
        *,
        author: str | None = None,
        base: str | None = None,
        external: bool | None = None,
        from_: int | None = None,
        id: str | None = None,
        mentions: list[str] | None = None,
        reply_to: str | None = None,
        text: str,
        to: int | None = None,
    ) -> CommentAnswer:
        """Comment on a range, or reply to a comment, exactly once."""
        return cast(CommentAnswer, self._call(
            "POST", "/v1/docs/{doc}/comments", {"doc": doc},
            query={},
            body={"author": author, "base": base, "external": external, "from": from_, "id": id, "mentions": mentions, "reply_to": reply_to, "text": text, "to": to},
        ))

    def resolve(
        self,
        doc: str,
        id: str,
        *,
        replies: int | None = None,
        key: str | None = None,
        author: str | None = None,
    ) -> ResolvedAnswer:
        """Mark a comment as dealt with."""
        return cast(ResolvedAnswer, self._call(
            "POST", "/v1/docs/{doc}/comments/{id}/resolve", {"doc": doc, "id": id},
            query={"replies": replies, "key": key, "author": author},
            body={},
        ))

    def list_conflicts(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
        check_structure: bool | None = None,
    ) -> ConflictsAnswer:
        """List the conflicts that nobody has settled, in pages."""
        return cast(ConflictsAnswer, self._call(
            "GET", "/v1/docs/{doc}/conflicts", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit, "check_structure": check_structure},
            body={},
        ))

    def edit(
        self,
        doc: str,
        *,
        author: str | None = None,
        base: str,
        compared: bool | None = None,
        id: str | None = None,
        mode: str | None = None,
        patches: list[EditPatch],
        reason: str | None = None,
        reservation: str | None = None,
        tokens: int | None = None,
    ) -> AckAnswer:
        """Edit a document, exactly once."""
        return cast(AckAnswer, self._call(
            "POST", "/v1/docs/{doc}/edits", {"doc": doc},
            query={},
            body={"author": author, "base": base, "compared": compared, "id": id, "mode": mode, "patches": patches, "reason": reason, "reservation": reservation, "tokens": tokens},
        ))

    def list_history(
        self,
        doc: str,
        *,
        author: str | None = None,
        from_: int | None = None,
        to: int | None = None,
        at: str | None = None,
        suggestions: bool | None = None,
        runs: bool | None = None,
        after: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> HistoryAnswer:
        """List changes, newest first and in pages, by author or by range."""
        return cast(HistoryAnswer, self._call(
            "GET", "/v1/docs/{doc}/history", {"doc": doc},
            query={"author": author, "from": from_, "to": to, "at": at, "suggestions": suggestions, "runs": runs, "after": after, "fresh": fresh, "limit": limit},
            body={},
        ))

    def filing(
        self,
        doc: str,
        *,
        fresh: bool | None = None,
    ) -> FilingAnswer:
        """Say which matter a document is in."""
        return cast(FilingAnswer, self._call(
            "GET", "/v1/docs/{doc}/matter", {"doc": doc},
            query={"fresh": fresh},
            body={},
        ))

    def outline(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        depth: int | None = None,
        limit: int | None = None,
    ) -> OutlineAnswer:
        """List headings."""
        return cast(OutlineAnswer, self._call(
            "GET", "/v1/docs/{doc}/outline", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "depth": depth, "limit": limit},
            body={},
        ))

    def replace(
        self,
        doc: str,
        *,
        author: str | None = None,
        base: str,
        from_: int | None = None,
        id: str | None = None,
        mode: str | None = None,
        new: str,
        old: str,
        reason: str | None = None,
        reservation: str | None = None,
        to: int | None = None,
        tokens: int | None = None,
    ) -> AckAnswer:
        """Edit by quotation, exactly once."""
        return cast(AckAnswer, self._call(
            "POST", "/v1/docs/{doc}/replace", {"doc": doc},
            query={},
            body={"author": author, "base": base, "from": from_, "id": id, "mode": mode, "new": new, "old": old, "reason": reason, "reservation": reservation, "to": to, "tokens": tokens},
        ))

    def reserve(
        self,
        doc: str,
        *,
        id: str | None = None,
        tokens: int,
        ttl_ms: int | None = None,
    ) -> ReserveAnswer:
        """Hold tokens for a coming edit."""
        return cast(ReserveAnswer, self._call(
            "POST", "/v1/docs/{doc}/reservations", {"doc": doc},
            query={},
            body={"id": id, "tokens": tokens, "ttl_ms": ttl_ms},
        ))

    def release(
        self,
        doc: str,
        reservation: str,
    ) -> None:
        """Return a hold to the pool."""
        return cast(None, self._call(
            "DELETE", "/v1/docs/{doc}/reservations/{reservation}", {"doc": doc, "reservation": reservation},
            query={},
            body={},
        ))

    def search(
        self,
        doc: str,
        q: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        case: bool | None = None,
        limit: int | None = None,
        context: int | None = None,
    ) -> SearchAnswer:
        """Find words."""
        return cast(SearchAnswer, self._call(
            "GET", "/v1/docs/{doc}/search", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "q": q, "case": case, "limit": limit, "context": context},
            body={},
        ))

    def seen(
        self,
        doc: str,
        *,
        author: str | None = None,
        fresh: bool | None = None,
    ) -> SeenAnswer:
        """Say how much of a document the caller has seen."""
        return cast(SeenAnswer, self._call(
            "GET", "/v1/docs/{doc}/seen", {"doc": doc},
            query={"author": author, "fresh": fresh},
            body={},
        ))

    def set_seen(
        self,
        doc: str,
        *,
        author: str | None = None,
        version: str,
    ) -> SeenAnswer:
        """Move the caller's place in a document on."""
        return cast(SeenAnswer, self._call(
            "PUT", "/v1/docs/{doc}/seen", {"doc": doc},
            query={"author": author},
            body={"version": version},
        ))

    def list_suggestions(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
        author: str | None = None,
        open: bool | None = None,
        untracked: bool | None = None,
        words: str | None = None,
    ) -> SuggestionsAnswer:
        """List the undecided suggestions, in pages."""
        return cast(SuggestionsAnswer, self._call(
            "GET", "/v1/docs/{doc}/suggestions", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit, "author": author, "open": open, "untracked": untracked, "words": words},
            body={},
        ))

    def accept(
        self,
        doc: str,
        id: str,
        *,
        author: str | None = None,
    ) -> DecisionAnswer:
        """Accept a suggestion, at most once."""
        return cast(DecisionAnswer, self._call(
            "POST", "/v1/docs/{doc}/suggestions/{id}/accept", {"doc": doc, "id": id},
            query={"author": author},
            body={},
        ))

    def reject(
        self,
        doc: str,
        id: str,
        *,
        author: str | None = None,
        reason: str | None = None,
    ) -> DecisionAnswer:
        """Reject a suggestion."""
        return cast(DecisionAnswer, self._call(
            "POST", "/v1/docs/{doc}/suggestions/{id}/reject", {"doc": doc, "id": id},
            query={"author": author},
            body={"reason": reason},
        ))

    def list_to_check(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> ToCheckAnswer:
        """List what edits have left unsure of its place or without one, in pages."""
        return cast(ToCheckAnswer, self._call(
            "GET", "/v1/docs/{doc}/to-check", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit},
            body={},
        ))

    def events(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        kinds: str | None = None,
        matter: str | None = None,
        to: str | None = None,
        team: str | None = None,
        author: str | None = None,
        fresh: bool | None = None,
    ) -> EventsAnswer:
        """Say what has changed in any document since a cursor; a stream if the request accepts text/event-stream."""
        return cast(EventsAnswer, self._call(
            "GET", "/v1/events", {},
            query={"after": after, "limit": limit, "kinds": kinds, "matter": matter, "to": to, "team": team, "author": author, "fresh": fresh},
            body={},
        ))

    def list_matters(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        client: str | None = None,
        prefix: str | None = None,
        fresh: bool | None = None,
    ) -> MattersAnswer:
        """List the matters that the caller may see, in pages."""
        return cast(MattersAnswer, self._call(
            "GET", "/v1/matters", {},
            query={"after": after, "limit": limit, "client": client, "prefix": prefix, "fresh": fresh},
            body={},
        ))

    def matter(
        self,
        id: str,
        *,
        fresh: bool | None = None,
    ) -> MatterAnswer:
        """Show a matter, with its team."""
        return cast(MatterAnswer, self._call(
            "GET", "/v1/matters/{id}", {"id": id},
            query={"fresh": fresh},
            body={},
        ))

    def me(
        self,
        *,
        doc: str | None = None,
    ) -> MeAnswer:
        """Say whom the node takes the caller for."""
        return cast(MeAnswer, self._call(
            "GET", "/v1/me", {},
            query={"doc": doc},
            body={},
        ))

    def pool(
        self,
        *,
        day: str | None = None,
    ) -> PoolAnswer:
        """Show one day of the pool."""
        return cast(PoolAnswer, self._call(
            "GET", "/v1/pool", {},
            query={"day": day},
            body={},
        ))

    def list_caps(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        prefix: str | None = None,
        fresh: bool | None = None,
    ) -> CapsAnswer:
        """List the caps of agents and matters, in pages."""
        return cast(CapsAnswer, self._call(
            "GET", "/v1/pool/caps", {},
            query={"after": after, "limit": limit, "prefix": prefix, "fresh": fresh},
            body={},
        ))

    def list_prices(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        fresh: bool | None = None,
    ) -> PriceListAnswer:
        """List the models that have prices, in pages."""
        return cast(PriceListAnswer, self._call(
            "GET", "/v1/pool/prices", {},
            query={"after": after, "limit": limit, "fresh": fresh},
            body={},
        ))

    def prices(
        self,
        model: str,
        *,
        fresh: bool | None = None,
    ) -> PricesAnswer:
        """Show a model's prices."""
        return cast(PricesAnswer, self._call(
            "GET", "/v1/pool/prices/{model}", {"model": model},
            query={"fresh": fresh},
            body={},
        ))

    def spend(
        self,
        *,
        day: str | None = None,
        after: str | None = None,
        limit: int | None = None,
        days: int | None = None,
        month: str | None = None,
        by: str | None = None,
        agent: str | None = None,
        model: str | None = None,
        matter: str | None = None,
        format: str | None = None,
        end_mark: bool | None = None,
        fresh: bool | None = None,
    ) -> SpendAnswer:
        """Add up the charges by day, document, agent and model."""
        return cast(SpendAnswer, self._call(
            "GET", "/v1/pool/spend", {},
            query={"day": day, "after": after, "limit": limit, "days": days, "month": month, "by": by, "agent": agent, "model": model, "matter": matter, "format": format, "end_mark": end_mark, "fresh": fresh},
            body={},
        ))

    def search_documents(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        q: str | None = None,
        matter: str | None = None,
        fresh: bool | None = None,
    ) -> FindAnswer:
        """Find the documents that have some words, with one place in each."""
        return cast(FindAnswer, self._call(
            "GET", "/v1/search", {},
            query={"after": after, "limit": limit, "q": q, "matter": matter, "fresh": fresh},
            body={},
        ))
