// Applies a reviewed edit, and learns its outcome. Each function resolves to an outcome, whose state is one of:
//   applied  with isRegionDurable
//   refused  with error: nothing has changed, and nothing will
//   outdated with preview: nothing has changed, because the edit now has another effect than the one reviewed
//   unknown  with requestID and error: the edit may have applied, or may still apply
import { fetchData } from "./request.js";

// maxAttemptCount bounds the attempts while other writes keep intervening.
const maxAttemptCount = 5;

export const fetchPreview = (edit) => fetchData("preview", { edit }, "POST");

export const isOutcomeUnknown = (error) => error.code === "OUTCOME_UNKNOWN" || error.isUnanswered;

const hasSameEffect = (first, second) => !second.isIncomplete && JSON.stringify({ ...first, index: 0 }) === JSON.stringify({ ...second, index: 0 });

// applyEdit commits edit only if its preview equals reviewed. Enrollments may never pause, so once an attempt has had a conflict,
// here or before this review (isRepeatedReview), no change of another identity causes another.
export async function applyEdit(edit, reviewed, isRepeatedReview) {
  for (let preview = reviewed, attemptCount = 1; ; attemptCount++) {
    const requestID = crypto.randomUUID();
    try {
      const hasNarrowCondition = isRepeatedReview || attemptCount > 1;
      const { regionDurable } = await fetchData("apply", { edit, expectedIndex: preview.index, requestId: requestID, hasNarrowCondition }, "POST");
      return { state: "applied", isRegionDurable: regionDurable };
    } catch (error) {
      if (isOutcomeUnknown(error)) return { state: "unknown", requestID, error };
      if (error.code !== "CONFLICT" || attemptCount === maxAttemptCount) return { state: "refused", error };
    }
    try {
      preview = await fetchPreview(edit);
    } catch (error) {
      return { state: "refused", error };
    }
    if (!hasSameEffect(reviewed, preview)) return { state: "outdated", preview };
  }
}

// resolveRequest aborts the request with requestID unless it has applied.
export async function resolveRequest(requestID) {
  try {
    const { applied, regionDurable, unknownReason, error } = await fetchData("resolve", { requestId: requestID }, "POST");
    if (unknownReason) return { state: "unknown", requestID, error: { message: `it can no longer apply, but may have applied earlier: ${unknownReason}` } };
    return applied ? { state: "applied", isRegionDurable: regionDurable } : { state: "refused", error: { message: error?.message ?? "the request did not apply, and only a forced recovery could still apply it" } };
  } catch (error) {
    return { state: "unknown", requestID, error };
  }
}
