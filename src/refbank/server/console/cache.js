// Caches what the views read, tracks how old it is, and bounds the load that rereading causes.

// A browser has six connections to a host, and the status and a decision need one each.
const MAX_RUNNING_COUNT = 4;
// For each refresh of the status, whatever the number of part types. The oldest entries come first.
const REREAD_BUDGETS = { changed: 20, expired: 10 };
// A view with more entries reads them with pauses, and they stay cached while other views are open.
const MAX_SMALL_VIEW_ENTRY_COUNT = 100;
const RETENTION_REFRESH_COUNT = 90;
const [MIN_PAUSE_MS, MAX_PAUSE_MS] = [30, 1000]; // Between them, a pause is as long as the last read.

// Views read synchronously, and are rendered again when a response arrives.
export class ResourceCache {
  #entries = new Map();
  #usedEntries = new Set(); // by the rendering in progress
  #queue = [];
  #workerCount = 0;
  #onChange;
  #refreshCount = 0;
  #budgets = { ...REREAD_BUDGETS };
  #clockOffset = 0; // of the node from the browser, in seconds
  #confirmedAt = -Infinity; // the time of the last status with a quorum

  constructor(onChange) {
    this.#onChange = onChange;
  }

  // Returns { value, error, currentAt }; all are undefined while it loads. `load` takes an AbortSignal.
  // It runs again when `revision` changes, when it has failed, and after `refreshesPerRead` refreshes.
  // Without that option, the status vouches for the value for as long as `revision` stays the same.
  read(key, { partType, revision, refreshesPerRead = Infinity }, load) {
    if (!this.#entries.has(key)) this.#entries.set(key, { isUrgent: true });
    const entry = this.#entries.get(key);
    Object.assign(entry, { partType, revision, refreshesPerRead, load, usedRefresh: this.#refreshCount });
    const isUnchanged = entry.value !== undefined && entry.valueRevision === revision && !entry.error;
    if (isUnchanged && refreshesPerRead === Infinity && !entry.isUrgent && !entry.controller) {
      entry.currentAt = Math.max(entry.currentAt, this.#confirmedAt);
    }
    this.#usedEntries.add(entry);
    return entry;
  }

  recordStatus(now, hasQuorum) {
    this.#refreshCount++;
    this.#clockOffset = now - Date.now() / 1000;
    if (hasQuorum) this.#confirmedAt = now;
    this.resetBudgets();
  }

  resetBudgets() {
    this.#budgets = { ...REREAD_BUDGETS };
  }

  // Reads the entries of the part types `names` again, outside the budgets. Without `names`, all.
  invalidate(names) {
    for (const entry of this.#entries.values()) {
      if (!names || names.includes(entry.partType)) entry.isUrgent = true;
    }
  }

  // Starts the reads that the rendered view needs, and drops other views' entries. Returns the time
  // of the view's oldest value.
  finishRendering() {
    const used = [...this.#usedEntries];
    for (const [key, entry] of this.#entries) {
      if (this.#usedEntries.has(entry)) {
        entry.isRetained ||= used.length > MAX_SMALL_VIEW_ENTRY_COUNT;
      } else if (!entry.isRetained || this.#refreshCount - entry.usedRefresh > RETENTION_REFRESH_COUNT) {
        entry.controller?.abort();
        this.#entries.delete(key);
      }
    }
    this.#usedEntries.clear();
    const idle = used.filter((entry) => !entry.controller);
    this.#admitRereads(idle.filter((entry) => !entry.isUrgent));
    this.#queue = idle.filter((entry) => entry.isUrgent);
    while (this.#workerCount < MAX_RUNNING_COUNT && this.#queue.length > 0) this.#drainQueue();
    return used.reduce((time, entry) => Math.min(time, entry.currentAt ?? Infinity), Infinity);
  }

  #getRereadCause(entry) {
    const age = this.#refreshCount - entry.startedRefresh;
    if (entry.startedRevision !== entry.revision || (entry.error && age > 0)) return "changed";
    return age >= entry.refreshesPerRead ? "expired" : null;
  }

  #admitRereads(entries) {
    for (const [cause, group] of Map.groupBy(entries, (entry) => this.#getRereadCause(entry))) {
      if (cause === null) continue;
      const admitted = group.sort((a, b) => a.startedRefresh - b.startedRefresh).slice(0, this.#budgets[cause]);
      this.#budgets[cause] -= admitted.length;
      for (const entry of admitted) entry.isUrgent = true;
    }
  }

  async #loadEntry(entry) {
    const [revision, currentAt] = [entry.revision, Date.now() / 1000 + this.#clockOffset];
    const controller = new AbortController();
    Object.assign(entry, {
      controller,
      isUrgent: false,
      startedRevision: revision,
      startedRefresh: this.#refreshCount,
    });
    try {
      const value = await entry.load(controller.signal);
      Object.assign(entry, { value, valueRevision: revision, currentAt, error: undefined });
    } catch (error) {
      entry.error = error;
    }
    entry.controller = null;
    this.#onChange();
  }

  async #drainQueue() {
    this.#workerCount++;
    for (let entry; (entry = this.#queue.shift());) {
      const startedAt = performance.now();
      await this.#loadEntry(entry);
      if (this.#queue.length <= MAX_SMALL_VIEW_ENTRY_COUNT) continue;
      const pauseMs = Math.min(Math.max(performance.now() - startedAt, MIN_PAUSE_MS), MAX_PAUSE_MS);
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
    this.#workerCount--;
  }
}
